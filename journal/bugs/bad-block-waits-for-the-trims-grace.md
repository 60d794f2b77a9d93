# A bad block of the log waits for the trim's grace

**Found by:** A sweep of 100,000 fresh seeds, in which 13039515 failed.

**Promise:** A damaged block is repaired from the peers.

**How it shows:** A shard has held tags. A replica finds a bad block in a part of its log that its peers have freed. It reports damage, and asks for the block in vain, for up to 15 s, or 30 s if it was already waiting for an earlier trim.
Meanwhile it is unfit to be the primary. Then it recovers by itself, and nothing is lost. The simulator said "store1 is behind or damaged".

**Cause:** Such damage ends only when the replica's own base passes it. With holds that takes a forward pass, and `Reclaimer::copy_forward` begins none until the IDs' grace is over. Each replica counts that from when it takes the trim up, so one that was down is a whole grace behind its peers.

**Fix:** A replica that has adopted a peer's base copies forward that far at once. If its awaited trim reaches further, it makes the same partial step that a disk short of room makes, and the rest keeps its grace. The pass itself, and the rule for moving the base, are unchanged.

**Tried in vain:** On paper, ending the whole grace on any damage, as a damaged held file does. That would drop the IDs of a fresh trim, which the peers still keep.

**Cost:** One more pass. If that replica becomes the primary before its own grace is over, a call that is older than the peer's base may fail with an unknown outcome, where it would have begun again.

**Test:** The two stories `LogRepairInAGrace.*`, and the case of this name, which is timed. All fail without the fix.
