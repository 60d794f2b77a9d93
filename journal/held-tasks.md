# While a task's cancel is put off, no operation under it takes effect

Nothing stops a plain step, so the Python SDK puts an asyncio task's cancel off until the plain steps under it have ended. It also put off the dropping.
Four cases showed a dead branch that took a signal or a queue's item, made a charge, or never ended.

## The rule
While a task owes a cancel, the tasks that it has started are *detained*. No wait ends, and no marked step is called or given its outcome.
An unmarked sleep still ends, since it may be a plain step's deadline. Once the cancel is given, asyncio decides whom it reaches, and the others go on.
A task that is nothing but a queue's `get` gets its cancel at once.
The word was "held" at first, as it still is below and in the stored name of the patch. The code now keeps that word for tags.

## What was tried
`Drops` cancels 310 small trees of steps, waits, queues, shields, `gather` and `TaskGroup`, and replays each.

| design | trees that go wrong |
| --- | --- |
| Put the whole cancel off, as 0.4.0 does | 73 take something after the drop. |
| Cancel the waiting descendants directly | 16 lose a shielded task. The SDK knows who started a task, but not who shields it. |
| Only cancel a task at a queue at once | A dropped `gather(step, queue.get())` still takes the item. |
| Hold them, also at queues | None. |

The first version gave a marked step that was under way its outcome. Its task then went on to a plain charge, which a direct cancel would have prevented. So outcomes are held too.
It also cancelled a task at an event or a full queue at once, which [lost a refund](bugs/cancels/dropped-branchs-refund-behind-an-event-is-lost.md).
Holding or cancelling a task at an empty queue [lost refunds too](bugs/cancels/dropped-branchs-clerk-never-gets-the-refund.md). So queues work as in 0.4.0 again, and a dropped branch may still take an item.

## Unfinished workflows
A history of 0.4.0 may have a dead branch that took a signal, and must replay so. The rule is therefore a patch of the SDK's own, which a run asks for when it first puts a cancel off.
A round that an earlier release has taken past that point keeps the old order, and the old bug.

Only the patch's record names format 6. Naming it in every input would have made 0.4.0 refuse all new workflows, even in `show`, and so ruled out a rolling deploy.

## Cost
One small record in a round that puts a cancel off, in an append that is made anyway. A shielded task, or one that nothing awaits, is held too, for as long as its starter's plain steps take.

## The rules in detail, as of 0.6.0

While a cancelled asyncio task finishes its plain steps, the tasks that it has started are kept from waits and from cancellable or droppable steps, so they take no signal. Those that the cancel doesn't reach then go on.
A task at one of asyncio's locks, events or queues gets its cancel once no other task is in a plain step, since that might free it for a refund. A worker whose queue has been joined waits for at most 100 such steps.
