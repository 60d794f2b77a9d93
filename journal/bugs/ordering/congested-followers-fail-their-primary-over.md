# Congested followers made their primary fail over

**Found by:** a story, whose draws had shifted.

**How it showed:** With slow disks, four large linked appends made every shard fail over, and all four failed, in 6 of 40 seeds.

**Cause:** A follower whose log is congested drops a batch, and pulls it later. The leader took that for a primary that doesn't replicate.

**Fix:** The follower reports such a batch as written, so the leader waits for the disks. None of 80 seeds fails.

**Test:** `LargeLinks.AnAppendThatHasALinkWaitsForRoomForTheRest`.
