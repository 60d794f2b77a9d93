# Batches, keys that travel, and longer turns

## The problem
At one machine's peak a step cost the servers 10.6 µs in 0.3.0, where [the floor](../bench/floor/README.md) pays 3.3 to 4.2. The aim was 0.55 times 0.3.0's, and 240 shards for a tenth more than a few.
**Both are missed.** A step now takes 8.1 to 8.7 µs, or about 0.8 times, and most of that gain came from a rule of five lines that wasn't in the plan.

All figures are measured, in µs of the servers' CPU a step. "Quiet" is 32 AMD cores that ran nothing else, with three runs by turns:

```sh
bench/machine/measure.py --up "--cores 24" --bench "--warmup 7 --seconds 4 --trim 3 --threads 8 --functions 36000" /
```

"Busy" is six cores of an Intel machine that compiled meanwhile, with `--cores 3`, 6,000 functions and a RAM disk. There the builds ran at the same time, so that they met the same noise, and 2% is no difference.

## On the quiet machine
Each table had a machine of its own, so compare only within one.

| | thousand steps/s | µs a step | append p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 1,083, 799, 1,081 | 10.6, 12.4, 10.7 | 41, 44, 53 |
| all the changes under "Work for each item" | 1,178, 1,186, 1,126 | 9.8, 9.8, 9.9 | 38, 43, 44 |
| 0.3.0 with 240 shards, in place of 12 | 1,042, 919, 899 | 11.3, 12.6, 12.8 | 80, 57, 112 |
| those changes with 240 shards | 1,014, 1,001, 963 | 11.7, 11.5, 11.8 | 42, 37, 64 |

The host kept the cores waiting during 0.3.0's second run.

| | thousand steps/s | µs a step | append p99 | read p50 |
| --- | --- | --- | --- | --- |
| the first three of those changes | 1,082, 1,125, 1,027 | 10.6, 10.1, 10.6 | 41, 39, 43 | 5.6, 5.2, 5.9 |
| all of them, and longer turns | 1,039, 1,045, 1,040 | 9.0, 8.6, 8.8 | 25, 31, 34 | 8.3, 7.9, 7.7 |
| **and the log prefetches 4 KiB of the memory that it writes to next** | 1,070, 1,062, 1,092 | **8.7, 8.4, 8.1** | 26, 25, 27 | 8.0, 8.0, 7.8 |
| 32 KiB of it, not kept | 1,047, 1,041, 1,079 | 8.9, 8.9, 8.5 | 25, 30, 24 | 8.2, 8.1, 7.8 |

## Longer turns
At the peak a read queues for 5 ms, and yet loops began a turn every 0.6 ms. A turn costs its wake-ups and a write to each peer, and each shard's batch costs three replicas a dozen cache misses, whatever it carries.
So a loop whose peers are all on its machine now lets its period follow the round trip, up to 3 ms. Sequencers take 0.6 µs as before, storage 5.1 against 6.3, and engines 2.7 against 3.6.

The pauses at both ends are part of a round trip, so a period of half of it could keep itself long. The period is therefore three fifths of what exceeds 1.2 ms, and two such pauses are always shorter than the round trip that caused them.
At 700,000 steps/s nothing changes: appends' p99 is 7.0 to 7.3 ms against 7.1 to 7.3, and reads' 2.8 to 3.3 in both.
After a stall of 100 ms in an open loop, the median read was back at its usual 1.4 to 2.0 ms in the next half second, in four runs on the busy machine. That wasn't tried at full size.

The price is the median read at the peak. **The rate doesn't rise**, since a closed loop now waits in pauses for about as long as it used to wait in queues. The gain is two free cores, and a shorter tail of appends.
A throwaway with a quarter of the round trip, up to 2 ms, took 9.3 to 9.6 µs against 10.2 to 10.5. Letting sequencers pause as long too gave 8.0 to 8.6 against 8.3 to 8.6, and a worse p99 at 700,000 in two runs of three, so they don't.

## Work for each item
These are storage's figures on the busy machine, unless a row says otherwise.

| change | before | after | |
| --- | --- | --- | --- |
| A tag's key travels from the engine to every replica. | 0.46 for SHA-256, in a profile | 0.02 | It changes no stored format. Appends and batches grow by 16 bytes a record. The primary checks the 30 bits of the key that come from XXH3. |
| The usual append is admitted without a ruling. | 2.33 to 2.58 times the generator's CPU | 2.35 to 2.44 | By turns, and within the noise. Before both changes it was 2.52 to 2.64. The simulator checks each one against the full ruling. |
| A turn's fetches are decoded once into one batch, and the usual ones wake no replica. A follower that is in step settles without a turn. | 7.8, 7.8 with 9 shards; 11.3, 11.7 with 80 | 7.9, 7.8; 11.0, 11.1 | With few shards the time only moved to the decoding. The fetches alone gave 11.0 and 11.3 with 80, so the followers' part isn't proven. |
| A tag's undecided links are a vector, and its memory and that of early answers are reused. | 6.7, 7.0, 6.9, 6.5; engines 3.2, 3.3, 3.2, 3.1 | 6.6, 7.0, 6.8, 6.3; 3.0, 3.2, 3.1, 3.0 | That build also had the slower window of credits and the flat maps that are listed below. |

The plan put batches at 1.5 µs, and they gave a fifth of that at most. [A profile-guided build](cpu-of-a-step.md) tells the same story: instructions aren't the cost.
The hottest lines were copies and clearings of structs, which only wait for earlier stores that miss the cache. When one goes, the wait moves to the next.

## What didn't pay
| attempt | result |
| --- | --- |
| An engine remembers the keys of 8,192 recent tags, since a step names its tag 3.5 times. | Engines took 3.7 and 3.9 against 3.4 and 3.6 (busy). A miss of the processor's cache costs more than SHA-256. |
| Bundles are encoded and decoded without branches. | A fetch is decoded in 18 to 20 ns, against 17 to 25, in a loop by itself. |
| mimalloc in place of glibc's allocator | 15.0 to 15.3 against 14.6 to 15.3 (busy, 30 shards). The allocator's time is the first touch of cold blocks. |
| Flat maps for links' attempts and waits | At most 0.03, and removing one of a large append's 31,000 links would move all the others. |
| glibc copies without `rep movsb`. | 15.3 to 15.5 against 14.6 to 15.3 |
| The program's code in huge pages | 14.6 and 13.6 against 14.7 and 13.3, and nothing at a light load either |
| An engine's window with a shard shrinks by at most an eighth in a round, so that bursts don't wait for credit. | 8.6, 8.4 and 8.3 against 8.7, 8.4 and 8.1 (quiet). That isn't worth a weaker guard against floods. |

SipHash from another library wasn't tried. With keys that travel, only the engine's 0.3 µs of SHA-256 is left for it to shorten.

## Where the rest goes
This is one profile of the busy machine with 9 shards, before the longer turns. The floor's column is from [an earlier comparison](cpu-of-storage.md#beside-the-floor) and [another](a-batch-in-the-engine.md#beside-the-floor), on other machines.

| part | µs | the floor |
| --- | --- | --- |
| engines, of which 0.5 is the kernel and 0.4 the tags' hash | 3.4 | 1.0 |
| sequencers, which cost the same at any rate, and so 0.6 at full size | 2.1 | |
| fetches, with the loading of postings and records | 1.2 | 0.7 |
| links, and the reads of the tags that have them | 1.0 | 0.02 |
| flushing and merging the index | 1.1 | 0.02 |
| adding and ordering postings, and admission | 1.1 | 0.2 |
| storage's copies, half of them between cores | 0.7 | 1.0, with its sockets |
| storage's kernel, disk, checksums, and its work for each turn and batch | 2.1 | 0.3 |

Links are 2% of the appends, so each costs about 50 µs on its six replicas and in its readers. Their figure is the difference from a run with `--several-tags 0`.
A third of it is that a tag with links has an unsorted chain in the index, so no read of it is a usual fetch. That is the next thing to try.

## Many shards
240 shards cost 19% more than 12, as in the first table. With the throwaway's turns of up to 2 ms they cost 13% more: 10.5 to 10.8 against 9.3 to 9.6.
Shards with the same replicas already share frames and reports. What they don't share is a batch's row in the segment's table, its posting for scans, its place in two queues and its advance in the cut. No line of those has over 1% of the profile.
One batch for several shards would remove them, but epochs, truncation, repair and moves all go by shard, so it is a new format of the log. It wasn't built.

## All of it together
These are three runs by turns of 55288b54 and 9b1d7b06 on a quiet 32-core EPYC, with `--cores 24` and `--trim 3` (measured). The peaks lasted 8 s, and the open loop 30 s.

| | 0.3.0 | now |
| --- | --- | --- |
| the peak, M steps/s | 1.12, 1.07, 1.12 | 1.09, 1.07, 1.02 |
| its µs a step | 10.3, 10.4, 10.1 | 8.4, 8.9, 9.0 |
| 240 shards, M steps/s | 0.87, 0.91, 1.05 | 0.92, 0.88, 0.88 |
| their µs a step | 13.3, 12.7, 11.3 | 10.6, 11.4, 11.3 |
| 750,000 a second: append p99, ms | 11.7, 12.2, 9.4 | 16.1, 17.6, 15.2 |
| its windows within the limits, of nine | 3 | 1 |

So a step at the peak costs 0.86 times as much, which is less of a gain than the separate pairs suggested, and the peak has not risen. 240 shards cost 27% more.
The tail at 750,000 is worse in every run, with the same median. Its cause is [the window of request IDs](missed-speed-targets.md#what-got-worse-and-why).
