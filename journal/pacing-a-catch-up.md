# Pacing a catch-up

## The problem
Each replica had one pull in flight, which was meant to be its pace. But a loop has up to hundreds of replicas. To see what that does, a node of three was wiped at 70% of the peak, with 24 shards and a log that was mostly on disk:

```sh
bench/machine/strain.py --up "--storage 3 --shards 24 --engines 1 --set storage.recent=64MiB" --bench "--trim 10 --threads 1" --peak 130000 wiped-storage
```

I expected longer turns at the peers. What it showed was reads that waited 6.7 s. Each pull read 2 MiB ahead, and fetches are let to the disk only while it has under 1.5 MiB to read. So none was, until the rebuild ended.

## What was built
1. **Blocks that are read ahead wait in a set,** and join the disk's queue in waves of about 1 MiB, lowest first. That also serves backups and boots.
2. **A loop's replicas take turns,** two pages at a time, and rest while the peer works for more than half of its time. A first small page goes at once, since a quorum may wait for it.
3. **A replica may always pull twice what its primary writes.** Under load the peers are always busy, and turns alone are slower than the log.

| measured, 4 shared cores, one run each | longest wait during the rebuild | other work's worst p99: append; read | pulled | whole again after |
| --- | --- | --- | --- | --- |
| before | 6,697 ms | 231; 96 | 120 MB/s | 9.3 s |
| all three | 154 ms | 52; 41 | 62 MB/s | 9.1 s |

Half the rate took no longer. The first run pulled far more bytes than the second, probably because trims overtook its shards.

Each change's own gain is simulated, in the stories `CatchingUp.*`. Without the first, a cold read waits 5,386 ms and not 182. Without the third, a replica is 15,000 entries behind after 3 s, and not under 400.

| option | why not |
| --- | --- |
| a limit in bytes a second | It needs a number from the operator, and is either too slow when idle or slower than the log. |
| one shard after another | Their batches share blocks, so a peer would read its disk once for each shard. |
| pulls join the fetches' line for the disk | A pull from memory, which a quorum may need, would wait behind cold reads. |

## What is left
On 77 machines at 2.5M steps/s, a rebuild that began 10 s before the load's end took 15 s (measured, one run). At twice the log's growth, its 8 to 10 s of log couldn't have been copied much sooner than the load ended.
But it was slower than that: trims overtook some shards several times. The peers' loops were 95% busy and their disks nearly idle, and without load the copy made only about 100 MB/s, beside a log that grew by 47.
So I take the network for the limit. A primary goes on streaming to a follower that is far behind and drops it all. Stopping that would free 47 MB/s, and wasn't built.

Short replays after a restart were reported with a median of 44 ms and a p99 of 3 s. With 200 at once I measured 52 and 129 ms before these changes, and 51 and 112 after. Beside 30 long replays it was 131 and 285. So that tail wasn't reproduced.
