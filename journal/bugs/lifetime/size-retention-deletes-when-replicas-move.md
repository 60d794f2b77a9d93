# Retention by size trimmed a log that was below its size, when replicas moved

**Found by.** a model testing records' lifetimes.

**How it showed.** A log of 109 MiB under a size of 128 MiB took no appends. Adding a storage node trimmed about 7% of its records.

**Cause.** Each loop reported its whole segments. One that had handed a shard over still counted that shard's bytes, and so did the new loop. The leader divided four copies by three.

**Fix.** A loop shares each segment's whole size among the batches in it, and reports only the shares of its present replicas (`wal::Shares`). A share is at most a 32nd of a shard's usual part of the log, and counts only for trim points
that surely leave its first batch. So a loop never says too much, also while it loads or lags. The shares are computed from the segments' tables, so no format changed, and older data is measured exactly too.
The leader takes a loop's figures only if they were measured after the last removal of a replica, since a report may be late.

**Cost.** Measured once: with a size of 32 MiB, the logs took 35. Reasoned: with a size set, a boot reads every segment's table in the background, and trims by size come late until then.
The bytes of a shard that has moved away no longer count, so they take room beyond the size until their segments are trimmed.

**Tried in vain.** Sharing by the manifest's portions needs a new format, and is too coarse: a refill writes a small shard's whole log as one portion.

**Test.** `SizedLog.IsNotTrimmedFor*` in `tests/sim/stories/retention_moves_test.cc`.
