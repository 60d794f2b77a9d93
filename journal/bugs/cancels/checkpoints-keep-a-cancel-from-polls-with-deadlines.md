# Checkpoints keep a cancel from polls with deadlines

**Found by:** A model acting as tester. It is open.

**How it showed:** Each plain poll raced a deadline, and a checkpoint followed every five. The loop was still polling 300 steps after its cancel.

**Cause:** The deadline is interrupted after 100 steps, and each round counts afresh.

**Tried:** In Python, a checkpoint carried the count on if a step had ended while a sleep was pending. The loop then ended after 101 polls. But [a batch of 150 bookings with deadlines](../records/carried-chain-stops-a-batch-with-deadlines.md) stopped at the 101st and kept its charge.

A second attempt carried the count only while the checkpoint's state stayed the same. The loop ended as before. But that batch learns of its end from the carrier, and so has a constant state too. It stopped at the 106th, again without its refund.

**Why no rule does both:** Suppose that a rule interrupts the endless loop after N polls. A batch of N + 1 bookings has the same history up to there, so it is interrupted too, outside the handler that would refund. Only the code's author knows which it is, and says so by marking the poll as cancellable.

**Test:** The case of this name, which is expected to fail.
