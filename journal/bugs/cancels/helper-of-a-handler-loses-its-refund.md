# Under asyncio, a refund in a handler's helper was dropped

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** An `except` block awaited a helper, which tolerated a failed `gather` and then refunded. Another branch passed the cancel on, and the refund was never called.

**Cause:** asyncio resumes a task whose future has failed with `throw`, and CPython then doesn't link the outer coroutines' exceptions. So `sys.exception()` was `None` for that turn.

**Fix:** The run also asks each frame of the task whether it stands in a handler, which its code's table of exceptions shows. That works for a waiting task too.

**Cost:** A few microseconds for each operation of a workflow with several tasks. Measured roughly: a replayed step took 23 µs before, and 36 with the walk.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_handlers_helper_compensates_after_a_failed_gather`. `test_handler_frames.py` compares the reading with `sys.exception()` in 512 nestings of blocks, and passed on 3.11 to 3.14.
