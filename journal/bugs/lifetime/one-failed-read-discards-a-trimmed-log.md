# One failed read on each replica discarded a trimmed log

**Found by.** a model that tried suspected losses on real processes, with reads failed by `strace`.

**How it showed.** The storage nodes were stopped cleanly and started, and one read of `index.manifest` failed on each. Each deleted its index and then its whole log, to copy it from peers that had done the same.

**Cause.** The index took `EIO` for damage. A replica with a trimmed log and no index then reset the log without asking whether any peer had it. While a node ran, four failed reads of a run did the same.

**Fix.** One rule covers every file of a storage loop. A failed read names its file (`Failure::file`). The loop then goes silent, reads the file again four times a second, and starts
again as soon as that works (`BadFile`). After 40 failures it removes the file, but only once the leader shows f+1 full copies of every shard elsewhere and no longer counts on this loop. From there
the paths for a missing file take over, so a bad sector still heals by itself. An index of a log that was never trimmed needs no peer, since it can be computed again.

A trimmed log without an index, for whatever reason, now waits for a full copy elsewhere as one that has missed erasures does (`Leftovers`). The index's files stay until then, so putting one file back is enough.
One full copy suffices for both. A loop that waits is silent, so asking for f+1 let two of them wait for each other.

**Cost.** Availability, reasoned: a loop with a bad sector is away for 10 s before it refills, and all its shards wait while one of them has no full copy. With f = 0 it stays down until the file can be read.
Removing a whole segment for one bad sector copies more than a patch would. No format or protocol changes.

**Tried in vain.** Only starting again, with no way out, is simpler. But then one bad sector keeps a node down for good, and one in the index restarts it for ever.

**Test.** `BadReads.*` and `BadReadsOfTheOnlyCopy.*` in `tests/sim/stories/unreadable_test.cc`. One fails each read of a boot in turn, on all replicas at once. Random runs now interrupt reads on any number of nodes.
