# A flood of cold reads

## The problem
After a power cut every shipment replays at once. The parts had each been measured alone, and were fast. Together,
40,000 replays of 20 records took 25 to 34 s after a kill of all nodes, against 1.5 s before it, with 4.3M hedges.
On a log of 4M records, mostly outside memory, they never ended: 39,992 of 40,000 timed out.

Three things fed each other. Every finished load made all waiting fetches look for all their blocks again. Engines
repeated each slow fetch on every replica, ten times a second. And a boot began with empty memory, so each live
record cost a disk read.

## What was tried
Measured with `bench/size/measure.py resume` and `metalog bench replay`, on a 32-core VM at a load of 50 to 140,
whose disk does about 55,000 random reads a second. Each row adds to those above. The second column has three
repeats, and the others one.

| change | resume | 2,000 at once, outside memory | 40,000 at once, outside memory |
| --- | --- | --- | --- |
| none | 25 to 34 s | | |
| the engine's throttle, built for overload | 22 to 30 s | | |
| a boot loads the newest 256 MiB; files open in batches | 1.3 to 1.7 s | 590 a second | never ends |
| few fetches load at once, the rest queue; no hedge past the budget unless the replica is silent | | 870 a second, 2.5 reads a record | |
| a follower with a busy disk refuses | | 2,400 a second, 1.04 reads a record | 12 s, and warm work stops for 9 s |
| the throttle ignores answers from disk (`ec22158`) | 1.0 to 1.6 s | | 17 s, and warm work goes on at 89% of its rate |

## Wrong guesses
- **The throttle would cure it.** It learns from answers, and the whole flood is sent before the first.
- **Stricter hedging would stop the repeats.** A replica hears of its loads in waves, and so looks silent for over
  100 ms at a time. The replica that is asked second had to be the one to say no.
- **Holding requests back is harmless.** With the throttle shut by cold reads, warm ones waited behind them.

## What was chosen
All of them. The last makes the flood itself slower, since its fetches are refused and repeated instead of waiting
in the engine. Work that is running matters more.

An answer that says "queued, don't ask again" would spare those repeats. It wasn't built, because relays and scans
take any answer as final.

## Reads in flight
Appends still slowed down, since their writes queued behind the reads. From `measure.py flood`, with 100 replays at
once, in two runs of each:

| reads that a loop has at the disk | replays a second | append p50 / p99 beside them, ms |
| --- | --- | --- |
| 128 | 4,600 to 4,700 | 28 to 29 / 60 to 74 |
| 32 | 2,700 to 2,800 | 10 to 12 / 18 to 24 |
| 32 while it is writing, otherwise 128 (chosen) | 3,200 to 3,600 | 6.8 to 8.1 / 12 to 15 |

## Open: refused cold fetches starve
Found at the end, at e980c7d. In `bench --functions 4000 --seconds 30` on one loop for each node, the slowest read took
12.8 s and 17.4 s in two runs, against 0.8 s at the baseline on a busier machine. One node made 267,000 disk reads in the
second. The likely cause is the choice above: a cold fetch that finds the disk congested is refused, and its retry
competes with new ones. That is reasoned from the counters, not traced. Serving cold fetches oldest first, with the
"queued" answer, is the next thing to try.
