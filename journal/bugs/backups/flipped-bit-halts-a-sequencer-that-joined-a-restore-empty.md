# One flipped bit halts a sequencer that joined a restored cluster empty

**Found by:** a model testing [the fix for flipped bits after a restore](flipped-bit-stops-a-restored-cluster.md), which misses this way in.

**Promise:** The cluster keeps working with flipped bits on a minority of the sequencers ([Promises](../../../docs/promises.md#under-which-faults)).

**How it shows:** One sequencer starts with an empty folder at a restored cluster's first start, on a slow network. Later a bit flips in its first entries. If it restarts,
it halts. If all do, none leads. No data is lost, and moving its folder aside ends it.

**Cause:** It gets the restore's snapshot from the leader. If the entries arrive in a later turn, its checkpoint holds the restore alone. Only `Log::replay` notes that two
checkpoints are owed, and a snapshot from a leader doesn't pass through it. So the file stays that way until the next ordinary checkpoint.

**Fix:** `Log::install` notes the debt, and both ways pass through it.

**Cost:** Two more syncs on such a sequencer.

**Test:** The case of this name, also with `--alone`. It fails without the fix.
