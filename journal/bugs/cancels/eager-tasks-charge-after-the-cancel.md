# With eager tasks, a cancel let queued branches charge, and dropped refunds

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** With `asyncio.eager_task_factory`, a parcel behind a semaphore was charged after the cancel, and the tasks that a handler gathered made only their first steps.

**Cause:** A run learnt of a task when `call_soon` got its first step. An eager task takes that inside `create_task`.

**Fix:** A run wraps `create_task` too, and an unknown task that runs inside it is the new one.

**Cost:** Each task of the loop passes one more function. Reasoned.

**Test:** The case of this name, which needs Python 3.12 or later. It failed before and passes now on 3.13. Python 3.11 has no eager tasks, so there `tests/sdk/test_workflows.py`,
`test_a_task_is_followed_though_its_first_step_bypasses_the_loop`, hides that step from the run.
