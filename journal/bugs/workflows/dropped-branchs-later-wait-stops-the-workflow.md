# A dropped branch's later wait stopped the workflow

**Found by:** A model acting as tester.

**How it showed:** It finished its plain step and began a wait for an event that the workflow awaited by then. Every run failed with "already waiting".

**Cause:** Only an earlier wait was excused for being held.

**Fix:** A wait of a task that has been told to stop is excused too.

**Test:** The case of this name.
