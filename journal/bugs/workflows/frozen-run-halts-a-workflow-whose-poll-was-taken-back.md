# A frozen run halted a workflow whose poll was taken back

**Found by:** A model acting as tester. No release had this.

**How it showed:** A workflow drained two events, and its process froze between them. A twin took the first poll's timeout back. Once the frozen run had woken, every run failed with a `HistoryMismatch`.

**Cause:** A run that already sees a poll's signal writes no deadline for it. The frozen run had queued one, and appended it without its condition after one conflict. It lay past the record that took the timeout back, so the code had to reach it.

**Fix:** A wait that began after the void timeout is void with all its records, wherever they lie. A deadline that follows a last poll also keeps its condition, since the twin may have left no record of a poll that lost a race.

**Test:** `test_a_slow_twins_deadline_for_a_void_poll_halts_nothing` in `tests/sdk/test_workflow_ends.py`, and the case of this name.
