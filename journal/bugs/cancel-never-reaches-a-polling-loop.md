# A cancel never reaches a loop of plain steps

**Found by:** A model acting as tester.

**How it showed:** The loop asked `context.cancelled` each time, and was still polling 300 steps later.

**Cause:** `cancelled` turned true only when an operation was interrupted, and such a loop has none that can be.

**Fix:** The hundredth question after the cancel is answered with yes, on trial. If the function then ends, that stands. If it begins an operation or returns a checkpoint, nothing of that is recorded, and the round is replayed with no. Checkpoints carry the count.

An earlier fix made `cancelled` true after 100 steps, and a program that took it to mean an interruption [refunded a shipped order](cancelled-turns-true-and-a-shipped-order-is-refunded.md). Counting questions alone wouldn't do either, since a loop over parcels may ask in a `finally` after each.

**Cost:** Each run of a round whose trial has failed replays twice. A loop that is followed by a step, even one that only cleans up, still isn't told, since that step may be such a refund. Nor is one beside other pending operations. Mark a step of those as cancellable.

**Test:** The case of this name, and `tests/sdk/test_workflow_loops.py`.
