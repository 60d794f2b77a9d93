# A late errand exceeded a limit

**Found by:** A model acting as a tester of [errands](../../errands.md), which had caused it.

**How it showed:** A stalled runner woke after its sender's places had gone to others. A carrier with a limit of 12 had 17 calls.

**Cause:** An order never expired.

**Fix:** A runner starts calls only while its own recent heartbeat shows that it can't have been dropped, and fails an order that is over 2 s old.

**Test:** `CutOffFromAFunction.ARunnerThatWakesMakesNoOldCall`, and the case of this name.
