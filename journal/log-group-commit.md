# When the log writes, and what its memory costs

All figures are measured with `log_bench`, in runs of 3 s on a VM that other work shared. Tails varied severalfold
between runs, so only large differences count.

## Padding or waiting
A block is written only once, so a part-filled one either wastes its rest or waits. A record with a 256-byte
payload may take 384 bytes of disk, of which the index needs about 20.

| one-entry batches a second | always pad (`--linger-us 0`) | wait up to 1 ms when busy |
| --- | --- | --- |
| 2,000 | 3,700 bytes, p50 0.36 ms | 3,789 bytes, 0.36 ms |
| 10,000 | 1,200 bytes, 0.51 ms | 344 bytes, 1.12 ms |
| 30,000 | 571 bytes, 0.37 ms | 335 bytes, 0.55 ms |
| 100,000 | 361 bytes, 0.62 ms | 335 bytes, 0.67 ms |

Waiting is the default. Below 1.5 MiB/s latency wins, and a lone append takes a whole block: a quiet log is
far over the disk target. The first version counted padding toward the rate, so a quiet log made itself look
busy, and p50 at 2,000 a second was 1.06 ms.

[Drafts](log-drafts.md) have since replaced the padding of a quiet log.

## Writes in flight
At 2M entries a second, depths 1, 2 and 4 all kept up, with p50 from 0.48 to 0.55 ms. At 500,000 the noise was larger
than any difference. The default of 2 is a judgement: a second write starts only when 128 KiB wait, so it costs nothing
until the disk falls behind.

## Huge pages lost
The guess was that huge pages would help the recent segments. The first profile had 60% of all time in the kernel,
clearing them: in this VM a first touch also faults in the host, and a huge page took up to about 10 ms.

| while the first 450 MB are written | p99 in three runs |
| --- | --- |
| huge pages | 10.2, 11.5, 11.1 ms |
| small pages | 3.0, 1.2, 3.3 ms |
| huge pages, faulted in ahead by a job (commit 6848979) | 10.7, 7.9, 9.1 ms |
| small pages, faulted in ahead by a job (chosen) | 1.7, 1.7, 6.9 ms |

The job stays because it takes the faults off the loop. What huge pages would save on hot reads was not measured.

## Writing spares beforehand
At 2,000 appends a second it took p50 from 0.68 to 0.36 ms. But with steps of 128 KiB, p99 was about 7 ms against 2.6.
Steps are now 32 KiB. They had the lower p99 in four of six pairs of runs, on a machine too busy to settle it.

## Read-ahead
Loading 2 MiB at each miss scanned 1.4M to 2.0M entries a second. Starting the next window from the middle of the
last, reusing read buffers, and keeping the small gaps that are read anyway, made it 2.1M to 3.8M.

## The log alone
`build/bin/log_bench /tmp/log-bench --seconds 3 --batch 10` drives one loop with 500,000 entries of 300 bytes a second, in four shards.
These are single runs on a 32-core VM with ext4 on a virtual disk, shared with other work. With all its cores
busy, p99 reached 40 ms.

| entries in a batch | p50 / p99 / p99.9 to durable | bytes written for an entry | restart | cold scan |
| --- | --- | --- | --- | --- |
| 1 | 0.57 / 1.7 / 3.7 ms | 320 | 42 ms | 2.1M entries/s |
| 10 | 0.62 / 1.3 / 2.7 ms | 309 | 168 ms | 3.8M entries/s |
| 100 | 0.73 / 5.2 / 9.0 ms | 310 | 179 ms | 2.8M entries/s |

Reading 100,000 scattered entries from disk took 0.4 s in a log of 443 MiB. In one of 5.7 GiB
(`--seconds 20 --rate 1000000`), where each costs its own disk read, it took 1.5 s. That log restarted in 192 ms.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Writing
- Writes are direct and durable, and up to two groups of them run at a time.
- The last block is padded while padding stays within a twelfth of the bytes. Otherwise it gets a draft: at once below
  1.5 MiB/s, and in a busier log if it hasn't filled in 1 ms.
- Segments start at 1 MiB and double to 64 MiB, and are at most a sixteenth of the room. Past 1 MiB they are also at most a
  sixteenth of the loop's share of `retention.size`. A larger batch gets its own.
- Below 16 MiB/s two spares are filled with zeros beforehand. Up to 16 recycled files are kept, until no
  segment has begun for 10 s or the disk is nearly full.
- The log is *full* at its configured capacity, or when free space falls below a reserve: an eighth of the room
  (free space plus the log), at least 4 MiB, and at most the larger of 512 MiB and a 64th of the room.
  A write that meets `ENOSPC` is retried. Any other failed write reboots the loop. A file system that reports no size is full only then.
- A trim frees nothing until the index has written a checkpoint, and another program may take the reserve. So `ballast` holds the
  room for one, up to about 150 MiB, and is emptied while a trim waits on a full disk. The index writes a checkpoint before it needs half of the reserve.

### Damage
Reads check the blocks that they load. The scrub reads all sealed segments, at 4 MiB/s.
A block is bad if its checksum is, or after four failed reads. Until it is repaired it is read again, at one block a second.

| damage | cure |
| --- | --- |
| a data block | Its live batches are fetched from peers, and it is rewritten as a patch, with zeros for all else. |
| a table | It is rebuilt from the data. |
| one manifest | The other is used. |
| a listed segment's header | None is needed: the manifest has its fields. |
| a block of the open segment or its draft, found at boot | The log ends there, or at the segment's start if the manifest reaches further. |
| a missing file, or a table and a data block together | The loop reboots, and each span that entered the segment ends before it. |
| both manifests | All segments are scanned. A shard whose oldest batches had been recycled starts empty. |

In the last three cases the replicas fetch the rest from their peers.

### Memory
| what | size |
| --- | --- |
| recent segments | 256 MiB, and up to three segments more, with 40 bytes for each of their batches |
| older blocks and tables | 64 MiB, or more while waiting requests need more at once |
| read buffers | up to 16 MiB, and 256 open files |
| for each segment | 40 bytes, and 16 for each shard in it |
