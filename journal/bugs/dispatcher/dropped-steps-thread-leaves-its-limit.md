# A dropped step's thread left its limit

**Found by:** A model, as what [the fix for TypeScript](dropped-step-frees-its-place-under-a-limit.md) left.

**How it showed:** An asyncio step under a limit made its call in a thread, and lost a race. The handler answered at once, which freed the place while the call went on.

**Cause:** Python cancels a dropped step's coroutine and awaits it, but a cancel doesn't reach an executor's work.

**Fix:** The loop's `run_in_executor` notes the work that a limited call stops awaiting. The handler answers once that has ended, or at its timeout. The workflow doesn't wait. A thread that a step starts by hand is beyond the SDK's sight, like a request that the outside system goes on with.

**Test:** The two tests `test_the_answer_waits_for_a_dropped_call_*` in `tests/sdk/test_workflow_limits.py`.
