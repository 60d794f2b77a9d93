# One hung file on one replica blocks its reads while other reads go on (open)

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** "The cluster keeps working with f replicas of each shard" that are slow, or whose reads fail for a while.

**Harm.** Reads of the tags in that segment time out, call after call, though two replicas are sound. `status --check` passes. So ef0eb93 works only if no other cold read finishes
on that loop for 2 s. The journal's "Left" names this, but the README's known issues and expected-failures don't.

**How often.** 2 of 2. In the control, without other readers, the read takes 2.2 s.

**Cause.** src/server/storage/congestion.h:22 takes any finished block for progress, and reads/fetcher.cc (`wait_for_disk`) answers each copy with `kQueued`, so the engine never asks another replica.
The age of the oldest load, or of the `place`, would show it.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** None has been tried yet, so there is no cost.

**Test.** The case of this name, which is expected to fail.
