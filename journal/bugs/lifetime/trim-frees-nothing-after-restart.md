# A trim freed nothing after a restart

**Found by.** a model testing disks.

**How it showed.** After 200 MiB of appends and a rolling restart, a trim of 95% left each log at 202 MiB. It now leaves 14.

**Cause.** [A boot gave all that it replayed one truncation point.](size-retention-stops-after-restart.md)

**Fix.** As there.

**Cost.** As there.

**Test.** `UnsizedLog.IsFreedByATrimAfterARestart`.
