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

## One window for each loop
Turns and the allowance for growth were later replaced, for three reasons (all measured, on 0.3.0). A loop counts as half busy under almost any load, so a refill gained only 40 to 71 MB/s. At twice the log's growth, two shards at a time,
a rebuild took twice as long as the log was kept. And a follower with a slow disk dropped the pages that it had earned, so it received 316 MB/s to write 26.

| way | why not, or why |
| --- | --- |
| The peer reports its sync time and queue delay. | That misses the link, the asker's loop and the asker's disk. |
| Time each page from its request to its sync, and compare that with the shortest such round. | Chosen. A queue anywhere on the way lengthens it. |

Only the second was built. A page counts against the window until it is synced, so none has to be dropped. Delay alone would starve a refill when other work makes the queues, so the window keeps room for four times the log's growth.
The leader now gives a loop all its new shards at once, and a follower that is far behind has its stream paused.

These figures are measured, on three cores of a machine with a load of 130 to 250, so they say little. One of three nodes was wiped, with 1 GB of log and 12 shards.

| MB/s pulled, in each run | before | with the window |
| --- | --- | --- |
| on disk, idle | 165, 157 | 171, 147 |
| on disk, at 50,000 steps/s | 106, 111 | 128, 114 |
| in memory, idle | 156 | 208 |
| in memory, at 50,000 steps/s | 119 | 155 |

I had expected the pacing to be the limit, but there the CPU was. For each GB, the refilling node used 3.5 s of it, and each peer 1.2 s. Append p99 rose by 1.4 to 2.2 times, with either pacing.
When one of eight nodes was lost, the survivors read 1.9 bytes for each that they sent, in one run. 0.3.0 had read 3.5, on a quieter machine.

Then one of four nodes was lost for good at 70% of the peak, with 500 MiB kept. Servers and clients shared the same three cores.

| measured, in each run | before | with the window |
| --- | --- | --- |
| the rebuild, MB/s | 17, 21 | 47, 55, 48 |
| its time over the time that the log is kept | 0.99, 0.87 | 0.57, 0.43, 0.72 |
| bytes read for each byte sent | 1.5, 1.6 | 1.0, 1.0, 1.1 |
| the fullest survivor's log over `retention.size` | 1.61, 1.54 | 1.72, 1.64, 1.93 |

The aim was a half, and two of three runs missed it. The survivors' overshoot got no smaller.

## The best page sets the window
Refills still made only about 100 MB/s, and I had blamed the CPU. But the refilling loop ran for just 2 s of 11. So the window's least size was raised in trial builds (measured, on three cores of a busy machine whose disk others share).

| least window | on disk, MB/s | in memory |
| --- | --- | --- |
| 512 KiB, as it is | 89, 87 | 289 |
| 4 MiB | 200, 171 | 302 |
| 16 MiB | 178, 214 | 265 |

The window shrank after each slow round, and a shared disk has slow rounds whatever the refill does. A larger least size is no cure, since 4 MiB are 200 ms of queue on a link of 20 MB/s.
Now each page gives a rate: the bytes that were synced during its round, over that round. The window is the best rate of the last second, times the shortest round plus 4 ms. So its own bytes add about 4 ms of queue, and others' delays don't shrink it.

| `bench/machine/refill.py --records 2500000`, by turns on that machine | before | by the best page |
| --- | --- | --- |
| at rest, MB/s | 77, 136, 42 | 142, 224, 203 |
| at 30,000 steps/s, MB/s | 140, 83 | 193, 226 |
| append p99 then, over the calm one | 0.9, 1.3 | 1.5, 1.3 |

In memory the loop was running or waiting for a core 92% of the time, and used 1.7 s for each GB. So with a core of its own it would refill at 500 to 600 MB/s (extrapolated). Its profile is flat: copying takes 15%, and SHA-256 13%.
The peers together spend 2.5 s on each GB, in reads of 14 KB.

## Survivors free what has been copied
A peer that had given its markers freed nothing until that rebuild ended, so it held the retention plus the whole rebuild's growth. Now it keeps only what has yet to be pulled.

| measured as above, with 500 MiB kept, by turns | before | with both changes |
| --- | --- | --- |
| the fullest survivor's log over `retention.size` | 1.92, 2.12, 1.84 | 1.44, 1.48, 1.58 |
| the rebuild's time over the time that the log is kept | 0.76, 0.96, 0.65 | 0.53, 0.58, 0.86 |

The aim of a half is still missed there, but those three cores were saturated.

## What is left
When one of eight nodes is lost, the survivors read 2.3 bytes for each that they send, against an aim of 2. Before the new window that was 2.2 and 2.4, so the 1.9 above was a lucky run (measured, two runs each). A later run gave 2.4.
Reading through gaps of one block and not three gave 1.7 to 2.5, in about twice as many requests, so it was dropped. Small batches share their blocks with shards that nobody asks for.

On 77 machines at 2.5M steps/s, a rebuild that began 10 s before the load's end took 15 s (measured, one run). At twice the log's growth, its 8 to 10 s of log couldn't have been copied much sooner than the load ended.
But it was slower than that: trims overtook some shards several times. The peers' loops were 95% busy and their disks nearly idle, and without load the copy made only about 100 MB/s, beside a log that grew by 47.
So I take the network for the limit. That was before streams were paused.

Short replays after a restart were reported with a median of 44 ms and a p99 of 3 s. With 200 at once I measured 52 and 129 ms before these changes, and 51 and 112 after. Beside 30 long replays it was 131 and 285. So that tail wasn't reproduced.
