# A cancelled `queue.get()` took an item

**Found by:** A model acting as tester.

**How it showed:** It lost a race against a sleep, and still took the receipt of a charge. Nothing was shipped.

**Cause:** The cancel of a task that wasn't at an operation was put off while any plain step of the workflow was pending.

**Fix:** A task that waits for a queue's item gets its cancel at once. One whose starter owes a cancel is [held at the queue](../held-tasks.md).

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.
