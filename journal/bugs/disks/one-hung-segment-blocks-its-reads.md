# One hung file on one replica blocks its reads while other reads go on

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** "The cluster keeps working with f replicas of each shard" that are slow, or whose reads fail for a while.

**Harm.** Reads of the tags in that segment time out, call after call, though two replicas are sound. `status --check` passes. So ef0eb93 works only if no other cold read finishes
on that loop for 2 s. The journal's "Left" names this, but the README's known issues and expected-failures don't.

**How often.** 2 of 2. In the control, without other readers, the read takes 2.2 s.

**Cause.** src/server/storage/congestion.h:22 takes any finished block for progress, and reads/fetcher.cc (`wait_for_disk`) answers each copy with `kQueued`, so the engine never asks another replica.
The age of the oldest load, or of the `place`, would show it.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** Progress now means that the oldest unfinished read has changed (`PendingReads`). A loop whose oldest read of the log, the index or the held files stays the oldest for 2 s hangs, as before: it refuses
fetches that need the disk, loses its primaries and fails `status --check`. The log's reads now include those of a segment's table and of the scrub, behind which a scan would wait unnoticed.

**Tried in vain.** On paper, the age of the oldest read. A slow disk with a deep queue would pass 2 s under load, on all replicas at once. Such a disk still ends its oldest read soon.

**Cost.** The read that meets the file takes 2.1 s (measured). A set's insertion and removal for each read of the disk (reasoned). One hung file takes all of its loop's cold reads away, and not only its own.

**Test.** `OneHungFile.LeavesItsReadsToOtherReplicasThoughOtherReadsFinish`, seen to fail without the fix, and the case of this name. No test hangs only a table's read or the scrub's.
