# Retention by size stopped after a restart

**Found by.** a model testing disks.

**How it showed.** With a size of 32 MiB and a capacity of 48, the storage nodes were restarted at 26 MiB. Nothing was ever trimmed, and appends failed as `disk_full` for good.

**Cause.** Truncation points were added only once a replica had loaded its log. So all that a boot replayed, up to 512 MiB, had one point at its end, and could only go together.

**Fix.** Each batch is offered as a truncation point when it settles, and the points are spaced by the batches' own positions in the log.

**Cost.** Reasoned: a few comparisons for each batch. A checkpoint that an earlier build wrote keeps its gap until a trim has passed it.

**Test.** `SizedLog.IsTrimmedSoonAfterARestart`.
