# A bad block of the log waits for the trim's grace

**Found by:** A sweep of 100,000 fresh seeds, in which 13039515 failed.

**Promise:** A damaged block is repaired from the peers.

**How it shows:** A shard has held tags. A replica finds a bad block in a part of its log that its peers have freed. It reports damage, and asks for the block in vain, for up to 15 s, or 30 s if it was already waiting for an earlier trim.
Meanwhile it is unfit to be the primary. Then it recovers by itself, and nothing is lost. The simulator said "store1 is behind or damaged".

**Cause:** Such damage ends only when the replica's own base passes it. With holds that takes a forward pass, and `Reclaimer::copy_forward` begins none until the IDs' grace is over. Each replica counts that from when it takes the trim up, so one that was down is a whole grace behind its peers.

**Fix:** With [the window of request IDs](../../window-of-request-ids.md) a pass drops no young ID, so the change below is back.

**Tried in vain:** In e8c2ba5f, a replica that had adopted a peer's base copied forward that far at once. The case then took 1 s in place of 15, and the seed passed, as did 100,000 more.
But [a young append could be refused](../disks/bad-block-refuses-a-young-append.md), which is worse than a delay that ends by itself, so it was undone. On paper, ending the whole grace on any damage would drop the IDs of a fresh trim too.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is timed, and the stories `LogRepairInAGrace`.
