# A busy held tag kept all workflows from running

**Found by:** a model testing tenants.

**How it showed:** One tenant used a held tag as a queue, and had released and trimmed its first records. When a dispatcher first started, no workflow
ran for as long as the appends went on.

**Cause:** The census reads each held tag backward. On meeting trimmed records it began again, in case a new checkpoint had caused that, until two
whole searches saw the same last record. No partition served until the census had ended.

**Fix:** The second search reads only what has come since the first. And a partition serves its notes during the census. It only waits with saving its
table, which would pass for whole.

**Cost:** A workflow that ends during a census may get one call too many, which is harmless.

**Test:** `Requests.ACensusEndsThoughAHeldTagThatHasLostRecordsNeverRests` in tests/dispatcher/requests_test.cc.
