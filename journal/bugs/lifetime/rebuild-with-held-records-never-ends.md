# A slow replica with held records never finished its rebuild

**Found by.** a model testing records' lifetimes.

**How it showed.** With 300 MB held and a short retention, a slow empty replica began its copy five times in a minute.

**Cause.** The source kept its log for only 2 s after the held file's last page. The replica also pulled the log from any peer, and began again when one of them had trimmed it.
On a slow link there was a third cause: a page was asked for again every 50 ms, and the repeats delayed the next one until the copy gave up.

**Fix.** The source keeps its log while that replica pulls and advances, unless its lag has doubled or the disk is full. The replica believes no other peer's base while its source answers. Repeats wait for twice the last page's time.

**Cost.** Reasoned: one replica of the shard frees no space until the rebuild has caught up.

**Test.** `HeldRepair.ASlowReplicaCopiesTheHeldFileOnlyOnce`.
