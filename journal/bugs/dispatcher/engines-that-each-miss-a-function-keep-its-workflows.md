# Engines that each missed a function kept its workflows

**Found by:** A model.

**How it showed:** Each of two engines couldn't reach one function that the other could. 11 of 20 workflows didn't run.

**Cause:** An engine gave way only to one that missed fewer functions, since they would otherwise [step down in turn](two-cut-off-engines-keep-calling-a-healthy-function-twice.md).

**Fix:** Nobody steps down for a function. An engine that reaches it makes the calls, as [errands](../../errands.md).

**Test:** `CutOffFromAFunction.TwoThatEachMissAnotherCallEachWorkflowOnce`, `RandomWorkflows.AlsoThroughErrands`, and the case of this name.
