# A queue's size counted a due job as delayed

**Found by:** A model acting as tester, on the real programs.

**How it showed:** With no consumer, a job that had long been due still counted as `delayed`.

**Cause:** The whole backlog of a lane with delays counted, until a `take` had passed it.

**Fix:** The gauge reads each job once anyway, and now counts them by the second in which they are due. It keeps the nearest 4,096 such seconds, and counts the backlog anew when those have passed.

**Cost:** A job counts as delayed for up to a second too long. A backlog that is due over many hours is read again about once an hour. Parked retries still all stop counting when the first of their list is due.

**Test:** `QueueAge.AJobIsDelayedOnlyUntilItIsDue`, and the case of this name.
