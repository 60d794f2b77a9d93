# A bad sector in a packed segment stopped shards

**Found by:** a model.

**How it showed:** One unreadable sector in a packed segment took its loop out of service for ten seconds. With one on each of two nodes, shards took no appends.

**Cause:** The blocks of a [packed](../../packing.md) file share sectors. So a patch first read the sectors at its edges, even those that it covered whole, and a failed read stopped the loop.

**Fix:** A write reads only a sector that it shares with other blocks. If that fails, the patch waits, and the unreadable neighbours are fetched too. All are then written together, with the table from its copy if that shares the sector. Zeroing the neighbours would be simpler, but the error may pass, and they may be the last copy.

**Left as it was:** One bad copy of the map isn't written again. If neither copy can be read, the loop is out of service until it gives the file up.

**Test:** The case of this name, `Packing.MendsEachUnreadableSectorWithoutStopping` and `Packing.KeepsWhatNoPeerHasInASectorThatIsUnreadableForAWhile`. `Packing.IsNotExpectedToMendTwoUnreadableMapsInPlace` shows what is left.
