# A workflow never ended if its group stopped a task in `except*`

**Found by:** A model testing the SDKs, with random workflows. The release before has it too. It showed on Python 3.11.2, which Debian 12 has, and not on 3.11.7.

**How it showed:** A task caught an inner group's error with `except*`, and was at a wait there when its own group failed or got the cancel. Every run then raised a `BaseExceptionGroup`. Under `asgi_app` that passed the handler, which gave no answer of its own.

**Cause:** That Python wraps the `CancelledError` that leaves the block in a group. `recorded_form` took a group for terminal only if all its errors were.

**Fix:** It passes over each `CancelledError` in a group, at any depth. A group that has nothing else is still no result. Nothing else was tried.

**Left:** On such a Python the group is no `Exception`. So a workflow's own `except Exception` misses it, and `except* TerminalError` leaves the `CancelledError` over, which fails the run. A step's function that raises such a group fails the run too. All reasoned.

**Cost:** None. Only runs that recorded no result end differently.

**Test:** The case of this name, and `tests/sdk/test_error_groups.py`, which fails without the fix on any Python.
