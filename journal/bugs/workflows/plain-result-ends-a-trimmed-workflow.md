# A plain `result` ends a workflow whose first round is trimmed

**Found by:** The model that fixed [the general case](plain-result-ends-a-workflow.md), as the limit of its fix.

**How it shows:** A workflow made a checkpoint, and a trim took its input. A program appended `{"lab": "passed"}` to its tag under the ID `result`, and the workflow counted as completed.

**Cause:** The shard knows a workflow's tag by its `input`.

**Fix.** The tag's hold remembers that it is a workflow's, and the shard refuses the record by that. [Whose hold it is](../../whose-hold.md) has the design.

**Test.** The case of this name, which failed before.
