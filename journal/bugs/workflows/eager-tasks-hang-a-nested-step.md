# Eager tasks hung a step inside a step

**Found by:** A model that followed the manual as a user.

**How it showed:** With `asyncio.eager_task_factory`, a workflow whose step calls another step never ended.

**Cause:** The outer step's task began inside the run's own callback. The inner step's wake-up found the run awake, and was lost.

**Fix:** The run makes its own tasks with `asyncio.Task`, which no factory touches.

**Cost:** A task factory doesn't see the SDK's tasks. Reasoned.

**Test:** `tests/sdk/test_workflows.py`, `test_a_step_may_hold_steps_whatever_the_loops_task_factory`. Under Python 3.11 it checks only that no factory gets
those tasks.
