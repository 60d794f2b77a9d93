# A failed group with a limiter cancelled what followed it

**Found by:** A model acting as tester.

**How it showed:** On Python 3.11, the workflow caught its group's error, and got a stale `CancelledError` at its next wait.

**Cause:** The children of a member's `gather` were taken for members, and one outlived the group.

**Fix:** Only the tasks that the group itself cancels count.

**Test:** The case of this name.
