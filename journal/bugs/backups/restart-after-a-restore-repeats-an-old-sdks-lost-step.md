# A restart after a restore repeated an old SDK's lost step

**Found by.** A model that tested an earlier fix.

**How it showed.** As [with today's SDK](restart-after-a-restore-repeats-a-lost-step.md), but the function had the SDK of 0.4.0. The restart needed no force, and charged twice.

**Cause.** A restart went by the result's own word on the restore, and that SDK knows nothing of restores.

**Fix.** The C++ client asks engines for the backup's tail, as the SDKs do. A restart needs force if the round's start lies up to that tail and its result past it, or if the start has `restored`. The result's words still count, since engines tell only of the last restore, whose backup may hold the result of a workflow that an earlier one had cut.

**What is left.** An old SDK marks neither the checkpoints nor the children that it makes after a restore, so their restarts need no force. Nor does a restart of a failure that a second restore has brought back.

**Test.** `Copies.NeedForceIfTheBackupHadTheStartAndNotTheResult`, `test_a_restart_needs_force_though_an_old_sdks_result_names_no_restore`, and the case of this name, which needs 0.4.0.
