# What delays a sync

## The problem
At 500,000 steps/s an append's p99 was 10 ms, against a median of 4.8. A lone append took 1.15 ms, mostly in two syncs. The suspects were
io_uring's worker threads, the file's times, removals of files, and checkpoints.

All figures are measured, on a 32-core VM with nothing else in it, though its host had other work. The file system is ext4 without a journal. The disk
is virtio with a write cache and no FUA, so a durable write is a write and then a flush. It has one queue, whose interrupts all go to one CPU.

## A lone sync is at the device's floor
4 KiB after a pause of 4 ms, into written blocks unless it says otherwise. Medians of three runs, in µs.

| way | |
| --- | --- |
| a direct write with no flush, which isn't durable | 146 to 170 |
| `pwritev2` with `RWF_DSYNC`, blocking the caller | 324 to 340 |
| io_uring with `RWF_DSYNC` (kept) | 341 to 353 |
| Linux AIO with `RWF_DSYNC` | 337 to 360 |
| io_uring: a write, and a linked `fdatasync` | 365 to 388 |
| a write, and `fdatasync` of another, clean file, which isn't safe | 330 to 380 |
| io_uring, into a file that grows | 396 to 446 |

So the worker thread costs about 15 µs, and writing the file's new time costs nothing that shows. The flush is the other half.
The 0.18 ms that had been taken for the floor wasn't seen after a pause. A lone append took 1.06 ms in a closed loop, and 1.08 to 1.38 at 200 a second.

## The tail is the scheduler's
A trace of every blocking call showed that 70% of the syncs over 3 ms overlapped a write of an index file, which ran for a tenth of the time.
But three writers of 64 KiB, beside one other activity, showed that the disk wasn't the cause. Their p99, in ms, in two or three runs:

| beside them | io_uring with `RWF_DSYNC` | with a linked `fdatasync` | blocking threads |
| --- | --- | --- | --- |
| nothing | 0.5 to 0.6 | 0.6 | 0.5 |
| index files, in writes of 256 KiB; of 64 KiB | 0.6 to 0.7; 0.6 to 0.8 | | |
| the same, and their removal | 0.9 to 1.0 | | |
| a small file replaced every 10 ms | 0.5 | | |
| a job that computes on the interrupts' CPU | 5.2 to 7.5 | 0.6 | 0.5 |
| that job at nice 19; as `SCHED_IDLE`; with a slice of 100 ms | 4.4 to 5.1; 4.0; 6.3 to 6.6 | | |
| that job, yielding every 200 µs | 0.4 to 0.5 | | |
| a loop with turns of 1 ms there | 1.7 to 2.0 | 1.2 | 0.5 |

After an asynchronous write the kernel starts the flush from a thread that is bound to the interrupt's CPU. If a job runs there, that thread waits for a tick.

## What lost in the whole cluster
`bench/machine/measure.py --stalls "--engines 4 --storage-loops 2 --shards 6 / --trim 2 --rate 500000 --threads 6 --functions 16000"`, three runs of each in turn.

| change | result |
| --- | --- |
| blocking threads for durable writes | append p99 15 to 129 ms against 10 to 12, 2 µs more CPU a step, and a lone append 0.2 ms slower |
| a linked `fdatasync` | p99 11 to 12, 1.6 µs more, and a lone append 0.3 ms slower |
| longer slices for jobs and loops | p99 7.6 to 10.4 against 8.3 to 17: within the noise |
| jobs, or all threads, kept off the interrupts' CPU | no gain that showed, on a busy host. So jobs don't yield: that would starve them on busy cores. |
| removing no index file (one run) | the same p99 |
| a draft at once, with no wait for a block to fill, at 60,000 steps/s | append p50 3.4 to 3.6 against 3.1 to 3.2: more flushes queue |

`fallocate` for new segments wasn't built. Writes of 64 KiB took 0.56 to 0.61 ms with it and 0.65 to 0.70 without, against 0.33 into a recycled file.

## Fewer checkpoints
Each trim asks for checkpoints, and a busy loop was meant to put them off. But it counted as busy by its bytes since the last one, so just after one it never
did, and each loop wrote four a second. Now the rate decides, and the wait is 0.5 to 1 s. In six pairs of runs append p99 was 8.3 to 17 ms, against 8.8 to 25 and one collapse.
That is within the noise: three later runs had 10.1 to 11.8. The tail at 500,000 steps/s is not cured.

## At 1.5 GB/s
Six of `log_bench --seconds 5 --rate 850000 --batch 100 --trim` at once kept up, with p50 1.0 to 1.4 ms and p99 11 to 18, in three runs. That includes their start, with fresh memory and growing files.
Over 30 s, p50 was 0.9 ms and p99 3.8 to 6.8.

## First touches
In a loop's first 10 s, three quarters of its jobs' CPU went on clearing huge pages for the recent segments and the index's tables. Half of the page faults were the loop's own,
mostly in its first table. Both end once that memory is in use, so they were left.
