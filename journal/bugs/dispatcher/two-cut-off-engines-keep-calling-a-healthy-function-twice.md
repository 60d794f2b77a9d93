# Two cut-off engines kept calling a healthy function twice

**Found by:** a model acting as a tester of [a fix](engine-cut-from-a-function-keeps-its-workflows.md), which had caused it.

**How it showed:** Two engines each missed another function. They stepped down in turn every few seconds, and each move repeated the running steps of a third function.

**Cause:** An engine gave way to any other that was alive.

**Fix:** It keeps its seat, and another makes the calls, as [errands](../../errands.md).

**Test:** `CutOffFromAFunction.TwoThatEachMissAnotherCallEachWorkflowOnce`.
