# Undos escaped their step's limit

**Found by:** A model acting as tester.

**How it showed:** After `cancel_all`, a carrier with a limit of two had 20 calls at once.

**Cause:** An undo had no limit.

**Fix:** It has its step's.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
