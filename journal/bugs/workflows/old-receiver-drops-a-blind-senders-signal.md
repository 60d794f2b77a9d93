# An earlier SDK drops the signal of a reused ID, if the sender may not read

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** The model that fixed [old-receiver-drops-a-second-lifes-signal](old-receiver-drops-a-second-lifes-signal.md), as the limit of its fix.

**How it shows:** As there, when the sender's token may only append to the receiver. By reading, also when the receiver gets a record during each of four attempts, or when the signal has over 1 MB, so that two might not fit in a batch.

**Not fixed:** Such a sender can't learn what the checkpoint lists, and sending every signal twice would make old receivers take both. The shard would have to find and parse the checkpoint for each signal, which wasn't built. The bug ends with the upgrade.

**Cost:** None, since nothing was changed.

**Test:** The case of this name. It needs the git history.
