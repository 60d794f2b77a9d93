# Held records stopped a rebuild that fitted

**Found by:** a model acting as a tester.

**How it showed:** An idle shard had 100 MiB of held records. None of a dead node's replicas was rebuilt, though no disk would have been four fifths full.

**Cause:** A loop divided its held bytes among its shards by their untrimmed entries, so the idle shard's went to its neighbours.

**Fix:** Each replica reports its own held file.

**Test:** `AnIdleShardsHeldRecords.AreNotChargedToItsNeighbours`.
