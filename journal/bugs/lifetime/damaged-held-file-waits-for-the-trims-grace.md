# A damaged held file waited for a trim's grace

**Found by.** the simulator (seed 42059928), and then a model testing disks.

**How it showed.** A follower's repair took 19 s and not 1, when its damaged copy was of a tag that its peers had dropped.

**Cause.** Until the grace of 15 s had passed, the replica took the tag for held, and asked its peers for a copy that they no longer had.

**Fix.** A damaged file hurries the copying forward, as a full log does, and the rewrite follows at once.

**Cost.** Reasoned: that replica drops released tags' IDs early.

**Test.** `HeldRepairInAGrace.DoesNotWaitForCopiesThatThePeersHaveDropped`.
