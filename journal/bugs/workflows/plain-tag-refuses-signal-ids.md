# A plain tag refused `signal/...` IDs once its `input` or `result` was trimmed

**Cause:** Any record with one of those IDs left the marker that says that a trimmed tag was a workflow's. That was enough for `context.start`, which only asks whether the ID may have run.

**Fix:** A second marker is left only by an input with `workflow_format`, and by a result that is marked as the workflow's own. The release's entry in the log now says so, since a result's data doesn't. Only this marker refuses a plain signal. Each record leaves one of the two, so the index doesn't grow.

**Cost:** A workflow that ended before the upgrade was finalized has only the first marker. Once it is trimmed, a plain signal to it is taken, as it was before the upgrade.

**Test:** `PlainSignals.AreOrdinaryThoughTheTagHasLostRecordsWithAWorkflowsIds`.
