# An undo's error lost its class

**Found by:** A model acting as tester.

**How it showed:** A parent couldn't catch its child's `RefundRefused`.

**Cause:** The result kept only the message.

**Fix:** It has the classes and attributes too. `Cancelled` is left out, since a failed undo must not look like a clean cancel.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
