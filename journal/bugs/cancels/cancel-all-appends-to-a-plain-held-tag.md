# `cancel_all` appended to a plain held tag

**Found by:** A model acting as a tester of [a fix](../workflows/lists-miss-an-old-self-run-workflow.md), which had caused it.

**How it showed:** A user's held tag had the record `{"value": 21}` with the ID `input`. It was listed as a workflow, and got a cancel.

**Cause:** That is how an input of the first format looks.

**Fix:** A held tag that a whole table lacks counts only if its input names a `workflow_format`.

**Test:** `SelfRun.OfEarlierSdksAreListedWithoutTheirNote`, and the case of this name.
