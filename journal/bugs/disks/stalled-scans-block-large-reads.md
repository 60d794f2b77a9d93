# Scans that waited for a paused shard kept all large reads out

**Found by:** a model testing ordering and engines.

**How it showed:** Eight scans waited for a paused shard. A read of 2 MB of a tag on a sound shard failed after 10 s.

**Cause:** A loop has eight permits for large pages. A scan took one before it fetched, and kept it until its deadline. So did a read by tag.

**Fix:** An engine notes the shards none of whose replicas has answered a repeated fetch for 0.3 s. A scan that needs one answers with the records
that it has, or gives its permit back and waits with a small page. New ones begin small, so a crowd doesn't pass the permits round. A read by tag goes
back to a small fetch. The shard's first answer ends this.

**Cost:** While a shard is silent, scans that include it get pages of 64 KiB (reasoned).

**Test:** `StuckReads.ScansThatWaitForASilentShardHoldNoPermit` and `NorDoReadsByTagWhoseShardFellSilentAfterItsFirstAnswer` in
tests/sim/stories/stuck_reads_test.cc.
