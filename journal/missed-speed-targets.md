# The speed targets that 0.4.0 missed

All five main targets are missed. This page leads to where the time goes and what was tried, and then gives the release's last runs. All figures are measured.

| target | result | where the rest goes | attempts |
| --- | --- | --- | --- |
| 40,000 functions get 1.75 times 0.3.0's steps | 1.08 times, which is within the noise | [A step's legs](rack-trials.md#where-the-time-goes) take 32.5 ms at a tenth of the load, and the aim needs 24. [The skeleton](way-of-a-step.md#the-final-series-and-what-the-skeleton-says-is-left) ran on an earlier cluster. | [an engine for each rack](an-engine-for-each-rack.md); [polling, riding links, direct appends, more fences and more cuts](rack-trials.md#settings-changed-within-a-run) |
| they get 2M overlapped steps a second | 1.09M, in one run of 60 s | [the same trace](rack-trials.md#where-the-time-goes), in its last column | [conflicts that bring their records](conflicts-with-records.md); [twice the frames, direct appends and direct reports](rack-trials.md#settings-changed-within-a-run) |
| a step costs 0.55 times 0.3.0's CPU | about 0.85 times | mostly cache misses: [the whole step](batches-keys-and-longer-turns.md#where-the-rest-goes), [storage](cpu-of-storage.md#beside-the-floor) and [the engine](a-batch-in-the-engine.md#beside-the-floor), each beside the floor | [longer turns, keys that travel, batched fetches, and seven that didn't pay](batches-keys-and-longer-turns.md) |
| 1.2M steps a second stay within the latency limits | 750,000 misses in most windows | [The tail](cpu-of-storage.md#the-tail) is the appends'. No trace splits their p99 beside the floor's. | [the trials there](cpu-of-storage.md#the-tail); shorter turns and a shorter window, below |
| holds cost at most a tenth | a quarter to a half of one machine's peak | [passes that read the log again, and a disk that slows](why-held-runs-stall.md). The comparison is with a run without holds, and not with the floor. | [the first changes](hashes-and-held-steps.md#holds); [a cheaper pass](a-cheaper-pass.md); [nine that didn't help](why-held-runs-stall.md#what-was-tried-and-not-kept) |

## What got worse, and why
Three figures had been worse than 0.3.0's. The suspects were the longer turns, and the new window of request IDs, which keeps two minutes of the index where these runs keep seconds of the log.
These are three runs by turns of 55288b54 and bd5518bb, on a quiet 32-core EPYC with one disk. None of 0.4.0's had a wrong answer. One of 0.3.0's ended with an error, whose text wasn't kept.

```sh
bench/machine/measure.py --up "--cores 24" --bench "--threads 8" \
  "/ --warmup 6 --seconds 20 --trim 3 --functions 16000 --rate 750000" \
  "/ --warmup 12 --seconds 20 --trim 3 --functions 36000 --hold" \
  "/ --warmup 8 --seconds 10 --simple --trim 1 --functions 40000"
```

| | 0.3.0 | 0.4.0 | with `retention.ids=3s` | without the longer turns |
| --- | --- | --- | --- | --- |
| 750,000 a second: append p99, ms | 16.0, 13.1, 45.6 | 17.6, 17.8, 20.7 | 10.1, 10.6, 10.1 | 16.7, 17.3, 24.4 |
| its windows within the limits, of six | 0 | 1 | 2 | 0 |
| simple, thousand steps/s | 1,072, 1,098, failed | 926, 924, 941 | 1,032, 1,047, 1,004 | |
| held, thousand steps/s | 416, 285, 412 | 507, 542, 463 | 388, 426, 413 | |
| its µs a step | 21.2, 24.0, 20.6 | 15.1, 15.1, 15.3 | 17.7, 16.8, 17.3 | |
| its append p99, ms | 533, 638, 516 | 134, 161, 136 | 138, 185, 203 | |
| its read p99, ms | 44, 24, 40 | 106, 84, 143 | 266, 155, 203 | |

- **The window causes the longer tail, and two thirds of the simple run's loss.** Probably the merges of its runs delay the log's syncs on the one disk, but that wasn't traced. The longer turns were a wrong guess.
- The default stays, since the window keeps a late retry from making a second record. Pacing those merges is the next thing to try.
- Held runs aren't slower than 0.3.0's once both have run long enough to meet [the disk's fall](why-held-runs-stall.md). Their reads' tail is worse, and their appends' is better. Why a short window slows them is not known.

## The rules in detail, as of 0.6.0

[The floor](../bench/floor/README.md), a program that does only this job's unavoidable work, did 2.4M on such a machine. On machines whose disks write at most 1.5 GB/s it does 1.3M. The runs without holds keep only seconds of the log.

Conditions cost nothing that shows. An append whose tags are on several shards takes about twice as long. Reuse a client where you can: with a connection for each function, a step takes over three times the CPU.
