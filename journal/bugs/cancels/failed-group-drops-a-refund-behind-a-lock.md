# A failed TaskGroup dropped a refund that waited for a lock

**Found by.** A model that tried to break [the fix for a polling branch](../workflows/held-group-hangs-beside-a-polling-branch.md). It is older than that fix.

**Promise.** A group cancels its tasks only once their compensations have finished.

**How it showed.** A handler awaited a lock, and a sibling held that at a wait or a sleep. When the group failed, the handler was cancelled with the rest, and its refund was never begun. Nothing said so.

**Cause.** `Compensations.are_unfinished` holds the group back only while some step could free the lock. A wait might never end, so the group was let go, and asyncio cancelled all its tasks at once.

**Fix.** The group is let go at the same point, but the cancels of its blocked handlers are postponed (`_spared.py`). The holder is cancelled with the rest, so it needn't be seen: it may be the body, or have called `acquire`.
The spared handlers are held like a failed group of their own, and each is cancelled once it has compensated. The rules depend only on the code and the outcomes so far.
They hold under the patch `$spare blocked handlers`, so a history that has passed that point replays as before.

**Tried in vain.** On paper: cancelling only the holder gives the lock to the next queued charge, and drains a limiter. Cancelling only its wait makes a race look won.
The rest showed in drawn workflows of nested groups, `gather`s and locks, which ran with the old SDK, the new one, and one after the other, with a replay for each step:

| first attempt | what happened | now |
| --- | --- | --- |
| A handler's error passed on as usual. | An inner group raised it in place of the cancel, and its body went on to charge. | The task counts as cancelled. |
| Two nested groups' cancels were given together. | One was swallowed, with the same result. | Each group keeps its own. |
| asyncio cancelled in the order of a set. | A replay gave the lock to another task. | The order of starting holds while any handler is spared. |
| A task of a failed `gather` held the lock. | Nothing cancelled it. | The group does. |

**Cost.**
- If a task outside the group holds the lock at a wait, [the refund is still lost](failed-group-drops-a-refund-behind-an-outsider.md). Awaiting that task [was worse](../workflows/failed-group-waits-while-others-charge.md).
- Where nested groups fail together, more handlers run, so the outer group more often lets a deferred step go on to free a lock. About 1 in 70 drawn workflows made such a further step.
- There the outer group's cancel may also reach a `gather` before the inner group's error does. A handler around that `gather` then isn't entered, though it was before. That was about 1 in 300.
- It relies on more of asyncio's private fields, and was run with Python 3.11 and 3.13.

Before the fix, about 6 in 10 of those workflows left a handler unfinished. After it, 2 of the last 550 did. In both, an inner group was stopped by a cancel that had been delayed in its body. [The same loss at a workflow's result](result-drops-a-refund-behind-a-lock.md) has its own fix.

**Test.** The case of this name, and the three stories of `behind_a_wait` in `tests/sdk/test_workflow_cancels.py`, of which two failed before. The two stories of `beside_a_poller` expected no refund for a holder at a wait, and now demand it.
