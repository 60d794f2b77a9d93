# `as_completed` with a limiter halted unchanged code

**Found by:** A model acting as tester.

**How it showed:** Thirty jobs behind a semaphore stopped with `HistoryMismatch` after a few.

**Cause:** `as_completed` makes its tasks from `set(coroutines)`, so other jobs got the semaphore in each run.

**Fix:** A coroutine's hash can't be set. So inside a workflow, the name `set` in `asyncio.tasks` keeps coroutines in the order given. Refusing them, as the finder suggested, would have broken the programs without a limiter, which work.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.
