# A failed TaskGroup drops a refund that waits for a lock (open)

**Found by.** A model that tried to break [the fix for a polling branch](held-group-hangs-beside-a-polling-branch.md). It is older than that fix.

**Promise.** A group cancels its tasks only once their compensations have finished.

**How it shows.** A handler awaits a lock, and a sibling holds that at a wait or a sleep. When the group fails, the handler is cancelled with the rest, and its refund is never begun. Nothing says so.

**Cause.** `Compensations.are_unfinished` holds the group back only while some step could free the lock. A wait might never end, so the group is let go, and asyncio then cancels all its tasks at once.

**Fix.** None was tried, for lack of time. The holder could be cancelled first, and the rest once the handler has ended. Two stories of `test_workflow_cancels.py` expect today's empty books for a holder at a wait, and would have to change.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
