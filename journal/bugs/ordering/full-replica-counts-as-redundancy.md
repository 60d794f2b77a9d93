# A full replica counted as redundancy while the log was quiet

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** One replica of three was full and lacked nothing. One more failure would have stopped the shard's appends, but `status` and the metric didn't call it
under-replicated. In the sequencers' tests, a new replica that filled up as it caught up took the place of one with room.

**Cause:** Both counted healthy replicas, and a full one is unhealthy only once it lags.

**Fix:** Both count those that are healthy and have room. A replica with room is removed only if enough such are left. Of a shard's surplus, a full one goes first.

**Cost:** A drain waits while a replica that would remain is full, as it already did under load (reasoned).

**Test:** `AFullNode.ThatDoesNotLag*` in tests/sequencer/moves_test.cc, and the case of this name.
