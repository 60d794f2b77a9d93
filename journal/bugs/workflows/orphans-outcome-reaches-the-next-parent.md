# An old child's outcome reached the next parent of that ID

**Found by:** A model acting as tester.

**How it showed:** Ada's order was forgotten while its child went on. Bob's order used the ID again, and completed with Ada's payment.

**Cause:** The ID of a child's note depends only on the two workflows' IDs and the round.

**Fix:** The old child must have ended before the new one can start, so its note is there by then. Such a start asks for a note with another ID. Putting the parent's life into every note's ID would have changed the format of all children.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
