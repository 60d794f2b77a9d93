# A cancel never reaches a loop of plain steps

**Found by:** A model acting as tester. It is open.

**How it showed:** The loop asked `context.cancelled` each time, and was still polling 300 steps later.

**Why it is open:** Two fixes passed the case, and were taken out again.

The first made `cancelled` true after 100 steps. But programs take that to mean that they were interrupted, and one [refunded a shipped order](cancelled-turns-true-and-a-shipped-order-is-refunded.md).

The second (869927c4) answered the hundredth question with yes on trial, and replayed with no unless the function then ended at once. So the answer could cause no step. But it could skip some, and [a refund was among those](hundredth-question-loses-the-refund.md). It also missed two loops side by side, and one that an earlier release had taken past that question.

Up to any number of steps, an endless loop looks like a longer finite one whose next wait would raise `Cancelled` and lead to a refund. So no rule can end the first without skipping that refund. Mark a step of the loop as cancellable.

A third attempt raised `Cancelled` from the question itself, so that undos and enclosing handlers would run. A shipment whose handler encloses only its later wait then stopped at parcel 119 of 150, and kept its charge.

The case's other loop has sleeps, but takes a checkpoint before its chain is long enough. A fourth fix carried the chain through checkpoints, and [lost a refund too](carried-chain-stops-a-paced-batch-without-its-refund.md).

**Test:** The case of this name, which is expected to fail.
