# An old SDK's checkpoint opened closed signals

**Found by:** A model that wrote none of the product, with the case `old-sdks-checkpoint-opens-closed-signals`.

**How it showed:** An operator closed an account's signals while its function had the SDK of 0.5.0. After a checkpoint and a trim, a deposit was accepted.

**Cause:** A shard knows of a closing only while it keeps that record, and that SDK's checkpoint released it.

**Fix:** The record names format 7, so that SDK refuses the history. The case waited for that checkpoint, which now never comes, so it also accepts the refusal.

**Cost:** Such a workflow is `retrying` until its function has a newer SDK.

**Test:** `test_a_closing_keeps_out_the_sdks_whose_checkpoints_would_release_it` in `tests/sdk/test_closed_signals.py`.
