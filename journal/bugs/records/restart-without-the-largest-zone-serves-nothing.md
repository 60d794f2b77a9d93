# A restart without the largest zone served nothing

**Found by:** a model acting as a tester.

**How it showed:** Nine storage nodes stood in zones of five, two and two. After a full restart without the first zone, no append worked, though each shard had two replicas.

**Cause:** The leader waited for five of its nine [witnesses](../../witnesses.md), however they were placed.

**Fix:** It chooses whole shards that share no node first, and waits for no more than f+1 for each of those.

**Test:** The case of this name.
