# The SDKs' `start` didn't hand over a workflow whose first round was trimmed

**Found by:** A model testing workflows on real processes.

**How it showed:** `start` succeeded for a self-run workflow with a checkpoint, and its function was never called.

**Cause:** The read of `workflow/start` failed with `trimmed`, which was taken for "nothing to do".

**Fix:** It then reads the newest round, and appends the start unless the checkpoint says `started`.

**Cost:** One read of the round, for a repeated start after a trim. Reasoned.

**Test:** `tests/sdk/cases/workflow_starts.json`.
