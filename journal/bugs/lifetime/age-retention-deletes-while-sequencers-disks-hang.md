# Records aged while the sequencers' disks hung

**Found by:** a model testing the operator's tools.

**How it showed:** The disks of two sequencers of three hung for longer than `retention.age`. No append was acknowledged, `status` said that the cluster served, and
afterwards every record was trimmed.

**Cause:** A leader stays in office when no majority could do without the hung disks, since it can still give fences. The served time asked only for an engine
and the shards.

**Fix:** It also needs a majority of working voters. Without one, `status` says that no shard takes appends, and that no node is safe to stop.

**Cost:** The 2 s until a disk counts as hung are still counted (reasoned).

**Test:** `Ageing.StopsWhileMostSequencersDisksHang` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--sole`.
