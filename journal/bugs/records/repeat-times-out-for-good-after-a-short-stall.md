# A repeat timed out for good after a short stall

**Found by.** The simulator's seed 52009412. A model acting as a tester then showed it on real processes.

**How it showed.** A further tag's shard paused for 3 s, and was idle afterwards. Repeats that it should have refused as `trimmed` timed out from then on.

**Cause.** A home sends back the appends that need a stalled shard, and probes it with a link now and then. The stall ended only when that shard's log moved, and a refused link moves nothing.

**Fix.** A final refusal ends the stall too: `trimmed`, a full disk, or a foreign key. The shard's patience goes back to what it was, so repeats can't make sound appends wait ever longer for a shard that is really stuck.

**Test.** `KeptRepeatsAfterAStall.AreStillRefused`, which failed without the fix, and the case of this name.
