# Who starves in an overload

## The problem
With far more functions than a cluster can serve, single reads waited 11 to 21 s while the median step took 0.2:

```sh
metalog up --cores 6
metalog bench --hold --trim 0 --functions 100000 --live 675000 --warmup 15 --seconds 20
```

All runs here have `METALOG_LOOP_MEMORY=1GiB`.

## Where they wait
**In their own client's backlog.** No attempt was in flight for much over 3 s. But the eight equal clients, each with 12,500 calls pending, had windows from 8 to 10,000, and kept them for seconds. With the data in memory, all had 250 to 1,000, and nobody starved. A trace of the engines' credits showed the chain:

1. A credit shrinks when answers take over 100 ms. Plain appends kept the disks' queue near that. An append with links meets the queue two or three times, so 60 to 90% of those counted as delayed, and their credit fell to 4 to 30 requests, against 300 to 5,000 for plain ones. Hundreds waited in its line.
2. A client is told to send less once the requests that queue are an eighth of those that it sends. A client whose window has filled with such appends sends nearly nothing, so it was told again and again, while a client with a large window never was.
3. Cuts and growth both multiplied a window. So nothing brought a small one back to its rivals' size, also when the disk's line told all alike.

## The fix
It adds no rule, and changes two. A credit for appends with links tolerates three times the delay, as their timeout does. And after a cut a window grows by a sixteenth and twice its square root, in place of an eighth. That is the same at 1,000 calls, more below, and less above.
Both decide only when a request is sent, so trims, holds, erasures, restores, upgrades, quotas and late attempts see nothing new. Clients of earlier releases gain only from the first.

## What was tried
Measured on a very busy machine, once each. The rates mean little.

| | a read's median; longest, s | retries |
| --- | --- | --- |
| before lazy pages: as it was, twice | 0.1; 9.9 and 0.3; 8.3 | 34,000; 37,000 |
| no cut for calls that were sent before the last cut (*stale notices*) | 0.6; 11.2 | 44,000 |
| no notice to a client that holds under half of the mean | 0.2; 6.5 | 60,000 |
| the links' patience | 0.3; 6.5 | 6 |
| that, and stale notices | 0.7; 2.5 | 10,000 |
| with lazy pages: as it was | 0.1; 9.5 | 36,000 |
| stale notices and the new growth | 0.5; 11.8 | 63,000 |
| all three | 0.3; 3.1 | 4,000 |
| **the links' patience and the new growth,** twice | 0.5; 2.9 and 0.5; 2.3 | 2,300; 100 |

My first guess was the stale notices, since a queue of a second could halve a window twelve times. But slower cuts let the engines' lines pass 500 ms, where requests are refused, and a refused call keeps its place in the window while it waits for the retry budget.
On a quiet 32-core machine, all three together still left reads of 15.2, 10.5 and 2.9 s, with 208,000, 78,000 and 13,000 retries. So that rule went again. **What is left wasn't run on the quiet machine in this scene.**

## The cases
These ran side by side on the quiet machine, three times, with all three changes (measured). There is no run without them beside it, so the first two may owe their pass to lazy pages or to the calmer rule for failovers. Both passed once more with the final code, on the busy machine, at 0.97 and 554 ms.

| case | result |
| --- | --- |
| `goodput-falls-past-capacity` | passed, with 1.02, 0.94 and 0.98 of the capacity |
| `new-tenants-flood-starves-a-steady-one` | passed, with a worst p90 of 365, 503 and 587 ms |
| `flood-outlasts-its-cause` | passed twice, and once had six failovers. Without the rule for stale notices it passed three times. |
| `lateness-outlasts-an-overload` | failed, with 3.8, 4.8 and 9.7 late seconds. About 70% of the steps stay late, which is the largest tenant's part. It wasn't traced. On the busy machine, side by side and once, it had 6.4 with the fix and 4.0 without. |
| `reconnections-outlast-a-restart` | failed. Twice the rate fell to a quarter again, five to seven seconds after the engines' return. It wasn't traced. |

## A wider line at the disk
The slowest reads of held tags wait for the disk. I tried 512 places in a loop's line for 128, 192 reads of pages in flight for 96, and one write of pages in flight for each loop, so that reads meet fewer at the disk.
This is `bench/machine/held.py machine --warmup 20`, by turns on the quiet machine (measured).

| | thousand steps/s | the disk's writes, MB/s | reads' p99, ms | the longest read, s |
| --- | --- | --- | --- | --- |
| as it is | 203; 228; 306 | 401; 412; 533 | 449; 306; 298 | 2.2; 1.9; 2.0 |
| wider, with one write | 221; 215; 408 | 401; 413; 749 | 357; 394; 143 | 2.1; 1.7; 1.8 |

At an equal pace of the disk nothing is gained, so it wasn't kept, and the aim of 50 ms is missed. With lazy pages a step makes only 0.04 reads of the disk, and the loops are under half busy. The disk's writes are the limit, and most of those are the log's, which a loop can't put behind its reads.
The switches for all of this are in the history, in the commit "Try a wider line at the disk, and switches for the windows".
