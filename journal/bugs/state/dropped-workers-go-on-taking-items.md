# Dropped workers go on taking items

**Found by:** A model acting as tester. It is open.

**How it showed:** A cancelled worker finished its plain step, took the next item from a queue that had some, and was cancelled at its next marked step. Two of six parcels were never shipped.

**Why it is open:** Such a `get` doesn't yield, so the SDK sees it only by replacing `asyncio.Queue.get`. Two such fixes were built. Each passed the case, and broke a program that works today:

| fix | what broke |
| --- | --- |
| The task gets its cancel at the `get`. | A handler that [borrows a terminal from a pool](../cancels/dropped-branchs-refund-behind-a-pool-is-lost.md) lost its refund. So did a task that charges, takes a label, and notes its charge for a refund when its marked step is cancelled. |
| The item is put back if the task's next operation is dropped. | A worker that notes its item in a handler of `CancelledError` had that parcel shipped twice. |

Those last two programs make the same calls of asyncio and of the SDK as the finder's, and differ only in a list of their own. So no rule suits all three. Mark the worker's last step `droppable`, or put the item back in a handler.

**Test:** The case of this name, which is expected to fail.
