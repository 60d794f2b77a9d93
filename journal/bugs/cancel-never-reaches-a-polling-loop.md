# A cancel never reaches a loop of plain steps

**Found by:** A model acting as tester. It is open.

**How it showed:** The loop asked `context.cancelled` each time, and was still polling 300 steps later.

**Why it is open:** Making `cancelled` true after 100 steps was tried, and the case passed. But programs take it to mean that they were interrupted, and one [refunded a shipped order](cancelled-turns-true-and-a-shipped-order-is-refunded.md). Mark a step of the loop as cancellable.

**Test:** The case of this name, which is expected to fail.
