# A dropped branch's refund behind a pool was lost

**Found by:** A model acting as tester.

**How it showed:** A `finally` block waited for a terminal from a queue, and was cancelled there. No release had this.

**Cause:** Any task at `Queue.get` got its cancel at once.

**Fix:** Only a task that is nothing but that `get` does.

**Test:** The case of this name.
