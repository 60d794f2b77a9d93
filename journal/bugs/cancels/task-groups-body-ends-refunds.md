# When a TaskGroup's own body got the cancel, its tasks' refunds were lost

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A group's body awaited a signal. After a cancel, a task lost its refund if its handler was at a semaphore or in a `gather`, or if it was in `asyncio.wait`.

**Cause:** A group whose body fails cancels its tasks at once. The run could spare only a task that was awaiting the context directly.

**Fix:** The run holds that cancelling back as it does a task's failure, and spares no task any more. asyncio has no hook for it, so the run replaces `_abort` on the workflow's own groups.

**Cost:** It relies on a private name, which Python 3.11 to 3.14 have. Without it, the group behaves as asyncio's does. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_groups_body_ends_no_compensation`.
