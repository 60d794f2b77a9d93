# A hung disk's replicas were never rebuilt

**Found by:** a model acting as tester, on real processes.

**How it showed:** A node's disk hung while its process ran on. Its shards stayed under-replicated beside a spare node, and `member add` waited for ever.

**Cause:** The mover gave up only on loops that were silent or full.

**Fix:** A replica that lags because its disk hangs is treated as one that lags because it is full: it holds up no command, and is rebuilt after `sequencer.rebuild_after`.

**Test:** `ANodeWhoseDiskHangs.HoldsUpNoAddAndItsReplicasAreRebuilt`.
