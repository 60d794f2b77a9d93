# Producers filled a queue until no take could succeed

**Found by:** A model acting as a tester.

**How it showed:** With its consumers down, a tenant put jobs until its quota refused them. Then every take failed, and no trim could free the jobs.

**Cause:** Any held tag could use the reserve above a quota, so new jobs used up the room that a take needs for its own append.

**Fix:** `Meter::room_for` says what each append may use. Jobs get none of the reserve. Signals get half, since a workflow may need one to end. One that would by itself pass that half is refused. A queue's value and its dead letters may use all of it, even if their tags are new.

**What remains:** Each acknowledgement appends the queue's whole value, which is 1.4 KB while 100 jobs are leased. With a full quota of 128 KiB, ten or fewer of them fit in the reserve between two trims. With 1 MiB, all 100 did (measured once).

**Test:** `TenantQuotas.JobsAndSignalsLeaveTheReserveToWhatEndsWork` and `TenantQuotas.OneLargeJobCannotUseUpTheReserve`.
