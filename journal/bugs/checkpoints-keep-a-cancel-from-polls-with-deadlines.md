# Checkpoints keep a cancel from polls with deadlines

**Found by:** A model acting as tester. It is open.

**How it showed:** Each plain poll raced a deadline, and a checkpoint followed every five. The loop was still polling 300 steps after its cancel.

**Why it is open:** The deadline is interrupted after 100 steps, and each round counts afresh. Counting over all rounds was tried for sleeps that end, and [lost a finite batch's refund](carried-chain-stops-a-paced-batch-without-its-refund.md). A batch with deadlines would lose it likewise (reasoned). Mark the poll as cancellable.

**Test:** The case of this name, which is expected to fail.
