# A late `extend` shortened a lease

**Found by.** A model acting as a tester.

**How it showed.** After a confirmed extension to ten minutes, an earlier one of 8 s arrived, and another consumer got the job.

**Cause.** Each extension set the lease to its own length.

**Fix.** An extension, a lock's renewal and a holder's repeated `acquire` all take the longer of their length and the time that is left. Taking the longer of the two lengths would make one long extension last for ever.

**Cost.** A program can no longer end a lease early by `extend`. It has `retry` for that. Two tests did so, and now check that the lease stays.

**Test.** `LateAttempts.NoRenewalShortensALease`, and `tests/sdk/test_late_routes.py`.
