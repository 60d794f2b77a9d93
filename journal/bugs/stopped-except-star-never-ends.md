# A workflow never ends if its group stops a task in `except*` (open)

**Found by:** A model testing the SDKs, with random workflows. The release before has it too. It shows on Python 3.11.2, which Debian 12 has, and not on 3.11.7.

**Promise:** A `TerminalError` that the workflow doesn't catch, or the first of a group, is its result.

**How it shows:** A task catches an inner group's error with `except*`, and is at a wait there when its own group fails or gets the cancel. Every run then raises a `BaseExceptionGroup`. Under `asgi_app` that passes the handler, which gives no answer of its own.

**Cause:** That Python wraps the `CancelledError` that leaves the block in a group. `recorded_form` takes a group for terminal only if all its errors are.

**Fix:** None. It could pass over a `CancelledError` beside terminal errors.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail on such a Python.
