# A backup over a slow link fetched its data many times

**Found by.** a model testing the operator's tools.

**How it showed.** Over 40 Mbit/s, a backup of 16 shards fetched 233 MiB to store 28, and took 51 s where the link needs 6.

**Cause.** All shards asked at once, and each asked another replica after 200 ms, though its answer was only queued behind the others. The repeated answers were dropped before the rate counted them.

**Fix.** The shards line up for each storage loop (`backup::Source`), and only the first eight in a line may ask. A request is given up when its loop has been silent for the timeout, or has answered many later ones. Part of a
message counts as a sign of life, and while any loop's messages cross slowly, the timeout is the longest. Every answer counts toward the rate.

**Cost.** Reasoned: at most 4 MiB is in flight from a loop, and on a slow link a dead replica is left after 3 s. Measured: the case fetches 28 MiB in 7 s.

**Tried in vain.** Judging each loop by its own messages alone still fetched 11% twice in the simulator, since one loop's answers wait behind another's.

**Test.** `BackupLoad.OverASlowLinkEachBatchIsFetchedOnce`.
