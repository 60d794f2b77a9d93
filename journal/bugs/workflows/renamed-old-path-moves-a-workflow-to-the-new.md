# A workflow that had been told false was later told true

**How it showed:** A deploy renamed a step of a patch's old path. The new path had the recorded steps, so the workflow went on along that.

**Cause:** Only true answers were recorded.

**Fix:** [`old/NAME` records a false one](../../which-path.md#what-is-left). That entry also proves what can't be fixed.

**Test:** `test_a_workflow_that_was_told_false_halts_if_only_the_new_path_fits_later` in tests/sdk/test_workflow_replays.py.
