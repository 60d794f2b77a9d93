# A cancelled `queue.get()` took an item

**Found by:** A model acting as tester.

**How it showed:** It lost a race against a sleep, and still took the receipt of a charge. Nothing was shipped.

**Cause:** The cancel of a task that wasn't at an operation was put off while any plain step of the workflow was pending.

**Fix:** A task that is nothing but a queue's `get` gets its cancel at once. One with code of its own, or under a dropped `gather`, [may still take an item](../../held-tasks.md).

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.
