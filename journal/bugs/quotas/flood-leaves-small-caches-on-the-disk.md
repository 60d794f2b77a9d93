# With small caches, a flood leaves reads queued at the disk (fixed for scans)

**Found by.** a model trying floods on four cores, after a scan that [the independent check](../../independent-check.md) saw time out for minutes.

**How it showed.** With `storage.cache` at 1 MiB and `storage.recent` at 16 MiB, a cluster carried 50,000 steps a second and 70 pages of a scan. After a flood of 10 s that started 300,000 functions, it carried about as many steps, but
reads had a p99 of seconds and nearly every page timed out. That lasted until the load ended, 70 s later, and stopped at once then. With the default settings the same flood left the scan going, and reads were calm 5 s after it.

**Cause.** `storage_queued_fetches` stood at its limit of 8,192, and `storage.live` was full. By that, the flood's unfinished shipments no longer fit in memory, so their steps read the disk, and the load that goes on leaves
no room to finish them. A page of a scan waits in the same line. That is inferred from the metrics, and wasn't traced further.

**Fix.** Scans wait in the queue of long reads, which gets its turn however full the other is. The tags' own reads stay slow, since their load exceeds the disk. Serving the oldest shipments first would need to know them, and admitting fewer is the platform's choice.

**Cost.** Scans and the later pages of long tags share their turns (reasoned).

**Test.** The story `ColdHerd`, and the case, which failed before and passed after (once each, on a busy machine). It depends on speed, so `ctest` leaves it out.
