# A plain `result` that looked like a real one ended a workflow

**Found by:** The model that fixed [the general case](plain-result-ends-a-workflow.md), as the limit of its fix.

**How it showed:** A program appended `{"value": "passed"}` to a waiting workflow's tag, under the ID `result`. The workflow counted as completed with that value.

**Cause:** The SDKs of 0.2.0 end a workflow with that ID, that form and no release, so the shard took every such record. It was argued that no fix exists, since the shard gets the same request in both cases.
The engine doesn't: 0.2.0 has only the undated `Append`, and every later client sends a `DatedAppend`, or a `PassedAppend` for HTTP.

**Fix:** The engine tells the shard which it was, and only an undated append gets that exception. The mark is a value of `upto`, which such an append has no use for, so no message has grown.

**Left:** A plain record from a client of 0.2.0, or one that releases the tag. Those are the very requests with which SDKs end a workflow. [A trimmed workflow](plain-result-ends-a-trimmed-workflow.md) is open too.

**Cost:** A program that ends a workflow by hand must release the tag, as the format has said since holds exist. Four tests did so without, and now release. Nothing else (reasoned).

**Test:** The case of this name, `Requests.APlainResultIsRefusedOnlyOnAWorkflowsTag`, and `Requests.AnUndatedResultEndsAWorkflowIfTheEarliestSdksMayHaveWrittenIt`.
