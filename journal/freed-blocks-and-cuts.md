# Freed blocks, cuts and cores

## The problem
At 800,000 steps/s on one machine an append's p99 was 10 to 19 ms, against a median of 5. [An earlier search](what-delays-a-sync.md) had found no cure. A trace of the disk then showed
that a discard overlapped 62% of the slow flushes: the file system tells the disk of each freed block, and the whole disk stops for 1 to 5 ms.

## What was tried
Measured on a 32-core VM that ran nothing else: `up --engines 8 --storage-loops 3 --shards 9`, `bench --rate 800000 --functions 16000 --threads 6 --trim 3`, 12 s after 8 s of warm-up,
three runs of each in turn. These were throwaways.

| | append p99, ms | discards a second | sequencers, µs a step |
| --- | --- | --- | --- |
| as it was | 13.4, 9.7, 12.1 | 65 | 1.8 |
| old index files and small files are written over | 11.5, 8.8, 10.0 | 9 | 1.9 |
| a core for each loop, and none on the disk's interrupts | 18.4, 11.7, 17.3 | 65 | 1.8 |
| the same, with the generator kept off those cores | 14.5, 12.2, 15.6 | 65 | 1.8 |
| files and cores together | 9.0, 8.9, 8.3 | 8 | 1.9 |
| and cuts at least 0.8 ms apart | 8.3, 7.2, 7.1 | 8 | 1.4 |

Then the real changes, on a VM whose host was busier. A round in which it took two cores or more is left out, except for the first two rows.

| | append p99, ms | sequencers, µs a step |
| --- | --- | --- |
| as it was | 19.4, 29.9, 14.0 | 1.6 to 1.8 |
| spare files | 15.5, 12.7, 11.7 | 1.8 |
| and the pause after a large cut | 9.3, 13.6 | 1.4 |
| and a core for each loop, with the generator free | 9.3, 9.6 | 1.4 |

## What was chosen
- **Spare files for runs,** only while the index is busy and the disk has room. A run takes one of about its own size, since a small run in a large file would waste that room for good.
- **The anchor and the index's manifest exchange names with their last copy.** Until the exchange is durable, a power loss could give the name back to the copy that is being written over, so each
  rewrite first syncs the folder. The simulated disk has the same operation.
- **A pause after a cut, of 4 µs for each of its records, and 0.8 ms at most.** A fixed gap would have delayed a quiet cluster's appends. This one fades below 250,000 records a second.

**Loops aren't pinned.** Alone that made the tail worse. With the other changes it saved 2 to 7% of the CPU, and its gain in the tail was within the noise unless the generator was placed too.
A node also can't know that it owns its cores: functions share the machine.

A log that nobody trims still writes into files that grow. Preparing those would write every byte twice.

## Another search, at 900,000 a second
The aim was 1.2M steps a second within the limits. A throwaway took [another variant each second](rack-trials.md#settings-changed-within-a-run), with `up --cores 24` on a 32-core VM that ran nothing else.
Each figure is the median of seven seconds' p99, in ms, for each of three runs (measured). On the disk those reached 880,000, 839,000 and 891,000 of the 900,000 offered.

| | append | read |
| --- | --- | --- |
| the defaults | 18, 55, 19 | 4.8, 7.8, 4.5 |
| **the defaults on a RAM disk** (two seconds each) | **4.9, 4.7, 4.5** | 3.5, 3.0, 2.9 |
| a core for each loop, with the jobs kept off those | 17, 52, 17 | 3.3, 5.2, 3.2 |
| jobs as `SCHED_IDLE` | 15, 38, 31 | 6.1, 7.6, 5.3 |
| one write of cuts in flight on each sequencer | 12, 66, 14 | 4.8, 5.4, 3.9 |
| cuts 0.3 ms apart, and not 0.8 | 19, 54, 19 | 4.7, 5.2, 4.0 |
| a second write of the log from 32 KiB on, and not 128 | 24, 44, 13 | 5.4, 6.0, 4.1 |
| from 4 MiB on | 14, 59, 13 | 4.7, 4.5, 4.1 |
| loops that never sleep | 9, 42, 27 | 2.8, 3.2, 2.9 |
| half the pause between turns | 19, 48, 19 | 3.5, 3.6, 3.4 |

So the appends' tail is the disk's. From 4 to 14% of its syncs took over 5 ms, equally for the sequencers' 4 KiB and for the logs, and every variant had a second with a p99 above 40 ms.
All three replicas share that disk, which takes about 1.1 GB/s here (calculated). Pins again helped only the reads, and one write of cuts won twice and lost once. Nothing was changed.
The floor wasn't run beside these, so it isn't known whether this VM's disk allowed more. At 100,000 a second this build writes as many bytes as 0.3.0, and makes as many syncs of small files.
