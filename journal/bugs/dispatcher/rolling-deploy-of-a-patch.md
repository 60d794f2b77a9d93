# A rolling deploy of a patch halted workflows for good

**Found by:** A model testing workflows on real processes.

**How it showed:** New code recorded a patch and suspended. Old code got the next call, and recorded the old step. Under the new code every run then ended with
`HistoryMismatch`.

**Cause:** Old code ignores a patch's record, and new code believed it whatever followed.

**Fix:** A replay notes what it has believed. After a mismatch, the round is replayed without those beliefs, the newest first and then in combination, until the
whole history fits. A replay that doesn't fit has no effect, and one that fits has reached every record. Halted workflows go on.

**Cost:** Such a workflow replays twice until its next checkpoint. One whose code really doesn't fit replays up to 32 times for each call. Reasoned.

**Tried in vain:** On paper: stopping code that doesn't ask for a recorded patch. That would halt programs that delete the call, as the manual advises.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_old_code_may_go_on_from_a_patch`.
