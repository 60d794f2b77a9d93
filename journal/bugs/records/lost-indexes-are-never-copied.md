# Replicas that had lost a trimmed shard's index never copied it

**Found by:** the simulator, with seed 54020315 at 2f166a1c.

**How it showed:** Two of three replicas had lost their index. Each logged "starts again at offset 29" once a second, for ever, and the shard took no appends.

**Cause:** Such a replica keeps its log, and asks a peer only for the markers and held records below its own base. The third replica had not passed that trim yet. It could not, because it had an open link, and closing that takes a quorum.

**Fix:** After four failed copies during which the shard has ordered nothing, the replica stops insisting on its own base. It has the peer read everything back, and then copies the shard from the peer's base, as a replica does whose base is unknown.
Letting the peer pass the trim early was rejected, since an open link may still get a number below the trim point.

**Test:** `TwoLostIndexes.*`.
