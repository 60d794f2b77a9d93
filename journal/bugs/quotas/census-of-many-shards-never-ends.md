# With 48 shards or more, no trim gave a tenant its bytes back

**Found by:** the recorder, minutes after the census began to walk several shards at once. No release had it.

**Cause:** Two answers from one storage loop travel as a bundle, and the leader took only bundles of one.

**Fix:** It takes each answer of a bundle.

**Test:** `ManyShards` in tests/sdk/test_quotas.py. No story can show it, because the simulator's network takes all bundles between nodes apart.
