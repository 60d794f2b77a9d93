# A task that was stopped in `except*` skipped the refund

**Found by:** A model acting as tester.

**How it showed:** On Python 3.11.2, `except Exception` missed the failure of the task's group.

**Cause:** That Python wraps the `CancelledError` in a group, so the task seemed to have failed with a `BaseException`.

**Fix:** A workflow's task that ends with nothing but cancels counts as cancelled.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
