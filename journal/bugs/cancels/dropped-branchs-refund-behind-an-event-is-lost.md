# A dropped branch's refund behind an event was lost

**Found by:** A model acting as tester.

**How it showed:** A `finally` block awaited an `asyncio.Event` before its refund, and was cancelled there. No release had this.

**Cause:** The first form of [the rule for dropped tasks](../../held-tasks.md) cancelled a task at once at an event, a condition or a full queue.

**Fix:** Only a task that waits for a queue's item is, since the others take nothing.

**Test:** The case of this name.
