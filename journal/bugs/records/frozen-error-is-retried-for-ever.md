# A frozen `TerminalError` was retried for ever

**Found by:** A model acting as tester.

**How it showed:** Each call failed with `FrozenInstanceError`, and the earlier charge wasn't refunded.

**Cause:** A generator's context manager sets the traceback of an error that passes through it.

**Fix:** It is a class now.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
