# Nested bare `except`s made a waiting workflow spin

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A workflow had two nested endless loops, each with a bare `except`. From its first wait on it used a whole core, and under asyncio it stopped
the other workflows too.

**Cause:** A trace function raises the end of the run inside a handler that keeps catching it. Python stops tracing when a trace function raises, so that got
past only one handler.

**Fix:** Python also lets go of the function then. Its finalizer sets the trace again, so the error passes every handler.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_nested_loops_that_catch_everything_still_end_their_run`.
