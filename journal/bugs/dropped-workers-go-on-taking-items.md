# Dropped workers go on taking items

**Found by:** A model acting as tester. It is open.

**How it showed:** A cancelled worker finished its plain step, took the next item from a queue that had some, and was cancelled at its next marked step. Two of six parcels were never shipped.

**Why it is open:** Such a `get` doesn't yield, so the SDK never sees it. Holding it would mean replacing `asyncio.Queue.get`. That would also stop a handler that drains a queue of refunds, which makes the same calls and works today (reasoned, not tried). Mark the worker's last step `droppable`, or put the item back in a handler of `CancelledError`.

**Test:** The case of this name, which is expected to fail.
