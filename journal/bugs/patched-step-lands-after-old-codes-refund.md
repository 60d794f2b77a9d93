# A patched step's effect lands after old code's refund

**Found by:** A model testing the SDKs, once, in a rolling deploy. The case shows it every time.

**How it shows:** New code was in a slow step under a patch when its call timed out. The workflow was cancelled, and the next call reached old code. The bank booked the charge, the refund, and then the patched step's fee.

**Cause:** A run waits for a twin's step by calling it again with its key. Old code has no such step.

**Fix:** Under a patch, a run appends `begun/KEY` before it calls a step. Code that meets a cancel, and doesn't reach such a step, stops with `HistoryMismatch`, as it would once the step is recorded. Code that has the step then waits for it, and compensates.
Later code that has dropped the patch still has the step, so it isn't stopped. Without a cancel the record binds nobody, so a rollback after a failing step works as before. [One order is left](patched-step-lands-after-old-code-went-on.md).

**Tried in vain:** On paper, recording only the patch before the step. Old code can't be told from later code that has dropped it.

**Cost:** One more append for each step, in a round that has a patch (reasoned). A cancel that meets such a step during a rollback waits for the new code, or for `--force`.

**Test:** The case of this name, and `test_old_code_leaves_a_cancel_to_the_code_whose_step_is_under_way`. The case used to leave old code serving for ever, which no fix could pass: once the step is recorded, old code doesn't fit. It now brings the new code back when the step ends.
