# `workflows list` left out workflows that their own process runs

**Found by:** a model testing workflows.

**How it showed:** A workflow that `workflow.run` had begun, and whose process had died, was in the SDK's `unfinished` but not in the list.

**Cause:** A held tag with an input and no start fell between the check for started workflows and that for unstarted ones.

**Fix:** Each held tag that no table has is looked at once, and such a workflow is listed as `running`. A tag is `unstarted` also if its signal isn't
its first record.

**Cost:** `--state running` now walks the held tags too, as a full list does.

**Test:** `Dispatched.AListHasWorkflowsThatTheirOwnProcessRunsAndNoOtherHeldTags` in tests/dispatcher/oversights_test.cc.
