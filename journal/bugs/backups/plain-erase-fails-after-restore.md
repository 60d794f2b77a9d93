# An erase without a wait failed after a restore

**Found by.** a model testing the clients.

**How it showed.** While a restore's `replaced-N` folders existed, a repeated erase retried for 10 s and failed. Only the wait was meant to.

**Cause.** The command doesn't say whether its caller waits, so the sequencer refused all of them once only those folders were left.

**Fix.** It answers that the purge isn't done and needs an operator. A wait fails when that has lasted for its timeout, with the reason, and HTTP shows it in `waiting_for`.

**Cost.** The result has one more byte in that state. An older SDK's wait then lasts until the folders are deleted.

**Tried in vain.** Failing the wait at once. The nodes take a moment to notice that the folders are gone, so a wait that began right after their deletion failed.

**Test.** `test_only_the_wait_of_an_erasure_fails_while_data_from_before_a_restore_is_kept` in `tests/sdk/test_late_calls.py`.
