# A flood of links was held back slowly

**Found by:** `Floods.SoDoesOneThatSharesItsEngineWithAFloodOfLinks`, in the sanitized build, after unrelated changes had shifted its draws.

**How it showed:** Two seconds into the flood, the quiet tenant's p99 was 162 ms, against a limit of 150. Other seeds gave up to 556 ms.

**Cause:** A credit shrinks by a quarter in each round, and a round lasts as long as the queues that it should shorten. So the flood's first burst took seconds to clear. The quiet tenant was hardly ever blamed.

**Fix:** A credit is halved if the round's request took longer than `longest_queue`, which is 500 ms. No test changed.

The table counts the failures among 120 seeds, for that story and for `MoreEnginesBuyATenantLittle` (simulated).

| a credit is halved | the quiet tenant waits | more engines buy too much |
| --- | --- | --- |
| never | 18 | 17 |
| after a round of over 150 ms | 5 | 15 of only 48 |
| after a round of over 250 ms | 9 | 35 |
| after a round of over 500 ms | 12 | 28 |
| after a request of over 250 ms | 5 | 40 |
| **after a request of over 500 ms** | 7 | 16 |

A round's length was the wrong measure, since it includes idle time. The rule was chosen on these same seeds.

**What remained,** until [a flood no longer caused failovers](../../load-is-no-failure.md#failovers-in-a-flood)**:** The quiet tenant's story still failed with about 4 seeds in 100. In the three that were traced, the flood's first burst caused failovers, which left some loops with two primaries. These were built and run later, beside [the new marks](../security/more-engines-bought-a-tenant-half-as-much-again.md):

| change | the quiet tenant waits | why it wasn't kept |
| --- | --- | --- |
| none | 3 of 80 | |
| a first window of 32 requests, not 64 | 0 of 120 | Three other stories of floods failed, and every burst would take one more round. |
| a credit shrinks to as little as an eighth, by its round's delay | 0 of 80 | More engines bought too much in 3 of 80. |
| the same, for linked appends alone | 4 of 200 | It gains too little. |
