# An append whose number couldn't be printed failed with no doubt

**Found by.** a model testing the clients.

**How it showed.** With standard output on a full disk, `metalog append` failed as if it had done nothing. The record was in the log.

**Cause.** The failure to print was reported as the command's.

**Fix.** The message says that the command succeeded, gives its answer, and ends with the doubt that scripts look for. The `workflows` commands do the same.

**Cost.** None.

**Test.** `test_a_change_whose_answer_cannot_be_printed_is_not_denied` in `tests/commands/test_records.py`.
