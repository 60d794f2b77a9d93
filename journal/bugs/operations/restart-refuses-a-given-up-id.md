# After a restart, a released tag refuses an ID that a trim had freed

**Found by** a model that checked a record of random calls against the promises, and then read the code behind such refusals.

**Promise.** A given-up ID is free after the next trim, and "a new call after the trim is a new append". Here that trim was acknowledged before the call, and another of those IDs had already been used again.

**How it showed.** A final `trimmed`, "appended before", for a free ID (5 of 5 runs). No record is lost or doubled. It takes these steps:

1. A `release --before` gives trimmed records up, and a whole release follows. The tag's last record is above the trim point.
2. A pass stores the hold, and then a trim frees the IDs without reaching that record.
3. The primary restarts, or is rebuilt, before the next pass. That comes about 15 s after the trim.

Waiting doesn't help: it was still refused 20 s later. The pass then keeps the IDs by the same date, so it takes a trim past the tag's last record.
These are also the conditions of [the refusal that was seen once](../records/failures-seen-once.md), though that run's cause isn't proven.
[A later run of `tests/outside`](../../faults-on-separate-machines.md#both-checks-on-one-machine-for-030) met it too, with a record that was given up before its trim.

**Cause** (by reading). The held file has one date for all of a tag's commands, `StoredHold::commanded`. A whole release is dated by the tag's last record, which raises it past the trim point.
A replica that has just started may lack the commands, so `Holds::add_events` counts all the file's IDs as taken at that date. [An earlier fix](../lifetime/regular-release-before-never-frees-ids.md) names this as its cost, but the contract has no such exception.

**Previous release.** a4a6fed refuses the ID even without the restart (1 of 1).

**Fix.** With [the window of request IDs](../../window-of-request-ids.md), this refusal is the promised answer. Before that: One was tried and dropped: skip the file's date whenever the index has a `Taking` of the tag. The case then passed (1 of 1), but the rule is unsafe.
This counter-example is reasoned, and wasn't run:

1. A call's first attempt lands, and its answer is lost. A give-up takes that record, and a pass stores the raised floor.
2. A replica is rebuilt from the held file, without that command. A second give-up gives its index a `Taking` that begins at the raised floor.
3. The call's next attempt reaches that replica. No `Taking` covers the first record, so the repeat lands.

So having some commands doesn't show that a replica has all. It would have to store from where its own are complete, since the checkpoint's points may be a peer's.
A rebuilt one would still need each command's date and floor in the held file. Both change a format, and neither was tried.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.
