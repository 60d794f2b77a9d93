# A reducer that kept raising blocked a cancelled workflow's refund

**Found by.** A model acting as a tester.

**How it showed.** `context.apply` with an undo kept raising "out of stock". After a cancel, the workflow stayed `retrying`, and the earlier charge wasn't refunded.

**Cause.** The step was in doubt, so its undo first applied the operation, which raised again for ever.

**Fix.** If that fails, the undo gives the operation's ID to a transaction that changes nothing. Once that has the ID, no late call can apply the operation, so there is nothing to undo. If the operation got the ID first, the undo is tried again, and gets its answer.

**Cost.** A key that had no state then has `initial` as its state.

**Test.** `test_an_operation_that_keeps_failing_is_ruled_out_and_holds_up_no_undo` in tests/objects/test_workflows.py, and its twin in node_objects.js.
