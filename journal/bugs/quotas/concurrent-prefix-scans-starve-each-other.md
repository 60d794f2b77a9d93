# Concurrent scans by prefix starved each other

**Found by:** a model testing ordering and engines.

**How it showed:** Of 2,000 scans for one record each, over 1,000 records of 50 KB, at most a quarter were answered, and the rest timed out. One after
another, all took 8 s.

**Cause:** Scans took no credit, so all their fetches queued at the shards, timed out and were sent again. Each had a replica read a mebibyte. A scan
needs every shard's answer, so few ever had them all.

**Fix:** A scan's small fetches wait for their shard's credit, as reads by tag do, and cost what the replica must read.

**Cost:** An engine loop has about four fetches of a mebibyte under way at each shard (reasoned). All 2,000 scans were answered in 7 s, with 42,000
fetches in place of 120,000 (measured twice, on a busy machine).

**Tried in vain:** Credit at the cost of a plain read. Its first window was seconds of work already, and 79,000 fetches were repeated before it had
shrunk.

**Test:** `StuckReads.AFloodOfScansWaitsInTheEngine` in tests/sim/stories/stuck_reads_test.cc.
