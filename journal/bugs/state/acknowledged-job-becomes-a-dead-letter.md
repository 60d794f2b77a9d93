# An acknowledgement succeeded, and its job became a dead letter

**Found by.** A model that read the code.

**How it showed.** A consumer acknowledged its job after the lease of the last attempt had ended. The call succeeded, and the job was among the dead letters, for an operator to run again.

**Cause.** A job that was dying or gone was taken for one that an earlier attempt had acknowledged.

**Fix.** The call fails with `conflict`. If the job is no longer open, the engine searches for its letter, outside the queue's rounds, so a dead shard there stops no other call. [A trimmed letter](late-ack-of-a-trimmed-dead-letter-succeeds.md) counts too.
Taking the letter back was dropped on paper, since another consumer may have it already.

**Cost.** A repeated acknowledgement takes two more reads, side by side.

**Test.** `ObjectLosses.NoAcknowledgementOfADeadLetterSucceeds`.
