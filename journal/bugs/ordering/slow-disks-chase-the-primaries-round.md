# Very slow disks chased the primaries round

**Found by:** the random runs, as soon as they drew slow writes on all storage nodes.

**How it showed:** With writes of over 2 s, a shard failed over about once for each write, and some appends got no answer in a minute (simulated).

**Cause:** A write of 2 s counts as a hang, and a shard that orders nothing for 2.4 s as stalled. Between two writes every other replica looked better. Each new epoch then took several more writes.

**Fix:** While no set of witnesses writes quickly, a primary loses its duty for its disk only after eight such writes without progress. A first try only remembered which disks had hung in the last 10 s. It failed, since a disk with several writes in flight finishes one now and then, and never says that it hangs.

**Cost:** While all disks are that slow, a damaged primary stays for as long as its shard makes progress.

**Test:** `VerySlowDisks.ChaseNoPrimaryRound`.
