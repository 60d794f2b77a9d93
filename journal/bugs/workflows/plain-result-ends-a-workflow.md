# A plain record with the request ID `result` ends a workflow

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A program appended `{"lab": "passed"}` to a waiting workflow's tag under that ID. The workflow counted as completed with null, and refused its signal.

**Cause:** Shards, dispatchers and SDKs all know a workflow's end by that ID alone.

**Fix:** The shard refuses it as `invalid`. A real result releases the hold, or is of release 0.2.0 and has one of three forms. Any other record with that ID is refused if the tag keeps an `input` that has a `workflow_format`.
Tags that are no workflows may use both IDs as before. [A record that has such a form](plain-result-that-looks-real-ends-a-workflow.md) was fixed later, and [one case is left](plain-result-ends-a-trimmed-workflow.md).

**Tried in vain:** On paper, passing over the record. The real result needs the same ID, and earlier SDKs know the end by it alone.

**Cost:** A lookup and a read of the input, only for such a record (reasoned).

**Test:** The case of this name, and `Requests.APlainResultIsRefusedOnlyOnAWorkflowsTag`.
