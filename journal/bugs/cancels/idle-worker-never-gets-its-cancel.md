# An idle worker never gets its cancel

**Found by:** A model acting as tester.

**How it showed:** A worker was ended as asyncio's manual does it, with `join`, `cancel` and `gather`. Another branch polled with plain steps until that was done, which it never was.

**Cause:** A cancelled task that waits outside the context is left alone while any plain step is under way, since that step may free it for a refund.

**Fix:** It gets its cancel once other tasks have made 100 plain steps, if it waits at a queue that has been joined and has had no item since.

An earlier fix cancelled at once at any `Queue.get`, and [lost the refund of a handler at a pool](dropped-branchs-refund-behind-a-pool-is-lost.md). The count alone would lose it behind a line of 100 others, and so would a test for an empty queue if the handler awaits a reply (reasoned). Nothing joins a pool or a queue of replies.

**Cost:** asyncio has no call that says whether a queue was joined, so the SDK reads two of its private fields. An item that another task puts on that queue after its 100 steps is no longer taken by the cancelled worker, just as in plain asyncio. A task at an event, a lock or another queue still waits for as long as the polls go on. Mark those as cancellable.

**Test:** The case of this name, and `test_plain_polls_hold_up_a_cancel_at_a_queue_unless_that_was_joined` in `tests/sdk/test_workflow_drops.py`.
