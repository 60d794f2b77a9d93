# A forced cancel listed a booked signal

**Found by:** A model acting as a tester.

**How it showed:** 20 of 60 accounts that were cancelled by force, while they worked through a backlog, listed a payment that the bank had booked.

**Cause:** The engine listed the signals, and then appended the result with no condition. A run's claim landed in between.

**Fix:** The result has a condition on the last record. If that fails, the engine appends `workflow/ending`, lists again, and ends the workflow with no condition. A run knows all records before its claim, and stops at that one. So every claim that leads to a call precedes the second list. If the engine dies in between, the next run repeats the cancel.

**Rejected, by reasoning:** Retrying the condition could starve beside a busy run. Correcting the list as it is read would take the same logic in three languages, and a history that the result may have released to a trim.

**Cost:** A forced cancel of a busy workflow reads its round twice. A run on the SDK of 0.4.0 ignores the record, and says nothing of what it takes anyway.

**Test:** The case of this name, `Requests.AForcedCancellationListsNoSignalThatABusyRunTakesMeanwhile`, and `test_a_run_calls_nothing_once_a_forced_end_has_begun_and_finishes_that` in `tests/sdk/test_workflow_ends.py`.
