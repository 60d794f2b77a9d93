# Scans and links that waited for a down shard filled the engine

**Found by.** a model that turned the known bugs into scripts: `scans-that-wait-for-a-down-shard-fill-the-engine` and `links-to-a-down-shard-fill-the-engine`.

**How it showed.** Appends to a shard that worked were refused for lack of memory.

**Cause.** An engine that is short of memory puts off the appends and reads that wait for a silent shard. It found them in that shard's line for credit. A scan, and an append whose link has stalled, wait elsewhere.

**Fix.** Such an append is put off too. A scan answers with what it has, or else gives up its page and rests for a second, and is put off only if memory is still short then. Putting it off at once was built first, and failed `StuckReads.ScansThatWaitForASilentShardHoldNoPermit`, whose scans outlast a short outage.

**Cost.** Once a quarter of the engine's memory is taken, such a call gets `unavailable` after a second, and its client repeats it. A waiting scan is looked at five times a second.

**Test.** `DeadShardAndSmallEngines.SoDoScansThatNeedIt` and `SoDoAppendsWithAFurtherTagThere`.
