# `metalog check` accused a correct cluster

**Found by.** a model following the manual as a new user.

**How it showed.** With `--partial` it reported breaches on the second run of the manual's commands, after an earlier erasure, and with a retention.

**Cause.** The checker knew only its own history's trims, erasures and holds.

**Fix.** With `--partial`, what the log had when the history began may have been trimmed or erased, and if it had anything, any tag may be held. `metalog record` refuses a cluster with a retention.

**Cost.** On a log that wasn't empty, `--partial` no longer notices a trimmed record in a read by tag. A second reader saw that this weakened the fault runs and the scale checks, so those pass `--no-past`, which is the old rule. A token without the admin right can't see the retention.

**Tried in vain.** Having the recorder state what it finds at its start. It can't list released tags whose records are still kept, nor the erased tags' names.

**Test.** `Partial.AllowsWhatCameBeforeTheHistoryAndNothingLater`, and `tests/commands/test_recording.py`.
