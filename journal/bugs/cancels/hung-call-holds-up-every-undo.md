# A hung call held up every undo

**Found by:** A model acting as tester.

**How it showed:** A carrier never answered, and ten timeouts later the earlier charge still had no refund.

**Cause:** An undo waited without bound for calls in its own process.

**Fix:** It ignores a call that is three timeouts old. Letting the other undos pass would have broken their order.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
