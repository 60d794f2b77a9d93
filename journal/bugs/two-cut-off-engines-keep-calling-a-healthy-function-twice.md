# Two cut-off engines kept calling a healthy function twice

**Found by:** a model acting as a tester of [a fix](engine-cut-from-a-function-keeps-its-workflows.md), which had caused it.

**How it showed:** Two engines each missed another function. They stepped down in turn every few seconds, and each move repeated the running steps of a third function.

**Cause:** An engine gave way to any other that was alive.

**Fix:** It gives way only to one that misses fewer of the same functions. If there is none, all keep their seats, and the workflows that they can't call wait, as in 0.4.0.

**Test:** `CutOffFromAFunction.TwoThatEachMissAnotherComeToRest`.
