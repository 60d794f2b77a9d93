# A cancel never reached a loop of plain steps

**Found by:** A model acting as tester.

**How it showed:** The loop asked `context.cancelled` each time, and was still polling 300 steps later.

**Cause:** That turned true only when an operation got the error, and a checkpoint began the count of steps anew.

**Fix:** It is also true after 100 steps past the cancel, and checkpoints carry that count. At first it was true one step after such a checkpoint. The property test then made a forward step, since its programs take `cancelled` to mean that they are compensating. It is [a patch of the SDK's own](../held-tasks.md#unfinished-workflows), so old rounds replay as before.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
