# A plain `result` ends a workflow whose first round is trimmed (open)

**Found by:** The model that fixed [the general case](plain-result-ends-a-workflow.md), as the limit of its fix.

**How it shows:** A workflow made a checkpoint, and a trim took its input. A program appended `{"lab": "passed"}` to its tag under the ID `result`, and the workflow counted as completed.

**Cause:** The shard knows a workflow's tag by its `input`.

**Not fixed:** The newest checkpoint would do as evidence, but its ID has the round, so finding it takes a scan of the tag while the append waits. Refusing the ID on every held tag that has lost records would break tags that are no workflows. Neither was built.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
