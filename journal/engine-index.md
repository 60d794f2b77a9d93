# What an engine knows of new records

## The problem
A strong read must know whether its tag has changed. The engine can ask the shard every time, follow a short
hint for each record, or index the whole log as Boki's engines do. Asking costs in proportion to the engine's own
reads. The other two cost every engine in proportion to the whole log's rate.

## What was built
All four are in 42161db, as `--set engine.index=...`.

| variant | an engine is sent, for each record | and keeps |
| --- | --- | --- |
| none | nothing | nothing |
| fingerprints | 2 bytes | the newest records of the tags that it has read |
| own | the same | those, and its own appends to them |
| everything | 18 bytes: the fingerprint, 64 bits of the tag's hash, and the record's place | every tag's sequence numbers, and a cache of the records that it has read or appended |

"Everything" was given the easy case. Its index was never trimmed, saved or repaired, and it answered the 1,000
tags that have links as "fingerprints" does. A replay fetched the whole tag if any record of it was missing.

## Measured
`bench/machine/trade_offs.py --only random sticky` at that commit, on a 32-core AMD EPYC VM that ran nothing else.
Open loop at 30,000 steps/s for each engine, 1 s of warm-up and 1.5 s measured, medians of three runs. No answer was
wrong. Counts repeat within 0.04 fetches and 4% of bytes. CPU and p50 mostly repeat within 15%, so smaller
differences mean something only where they follow a trend. In two of the three runs with random routing the VM waited
for its host (25 s of 810 s of CPU).

Each cell is none / fingerprints / own / everything.

| engines | routing | fetches a step | storage µs a step | engine µs a step | read p50, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | random | 2.48 / 1.28 / 0.82 / 0.51 | 30.1 / 29.7 / 29.5 / 29.7 | 12.4 / 13.6 / 14.0 / 15.4 | 1.28 / 1.23 / 1.18 / 1.25 |
| 4 | random | 2.48 / 1.33 / 1.09 / 0.81 | 19.6 / 19.0 / 18.5 / 18.7 | 12.4 / 12.8 / 12.5 / 14.9 | 1.33 / 1.25 / 1.23 / 1.26 |
| 8 | random | 2.49 / 1.39 / 1.27 / 1.01 | 20.4 / 19.6 / 19.7 / 19.6 | 16.6 / 16.9 / 17.0 / 19.6 | 1.46 / 1.41 / 1.41 / 1.49 |
| 16 | random | 2.50 / 1.43 / 1.38 / 1.12 | 20.2 / 19.5 / 19.7 / 18.6 | 20.0 / 20.5 / 21.1 / 23.8 | 2.62 / 2.49 / 2.56 / 2.92 |
| 2 | sticky | 2.48 / 1.28 / 0.36 / 0.06 | 29.8 / 28.1 / 28.4 / 25.8 | 12.8 / 13.0 / 12.7 / 12.9 | 1.28 / 1.20 / 1.05 / 1.10 |
| 4 | sticky | 2.48 / 1.33 / 0.38 / 0.10 | 19.4 / 19.1 / 18.1 / 15.6 | 12.4 / 13.0 / 12.5 / 13.7 | 1.33 / 1.25 / 1.10 / 1.11 |
| 8 | sticky | 2.49 / 1.39 / 0.42 / 0.16 | 20.6 / 20.0 / 18.9 / 17.8 | 16.4 / 17.2 / 16.7 / 18.6 | 1.49 / 1.43 / 1.39 / 1.46 |
| 16 | sticky | 2.51 / 1.43 / 0.59 / 0.24 | 20.4 / 19.6 / 18.8 / 17.2 | 20.0 / 20.5 / 19.7 / 22.3 | 2.92 / 2.62 / 2.42 / 2.62 |

| engines, random | bytes that sequencers send, a step | bytes that engines receive, a step | MiB for an engine after 2.5 s |
| --- | --- | --- | --- |
| 2 | 44 / 56 / 57 / 87 | 1488 / 1171 / 986 / 894 | 9 / 60 / 72 / 73 |
| 4 | 30 / 50 / 49 / 114 | 1566 / 1260 / 1165 / 1130 | 9 / 62 / 74 / 88 |
| 8 | 29 / 58 / 58 / 187 | 1650 / 1365 / 1319 / 1356 | 9 / 64 / 74 / 96 |
| 16 | 22 / 67 / 67 / 325 | 1625 / 1382 / 1332 / 1498 | 11 / 68 / 77 / 112 |
| 32 | 24 / 108 / 109 / 621 | 1543 / 1346 / 1333 / 1728 | 11 / 48 / 58 / 91 |

The sequencers' CPU didn't depend on the variant: 13, 7, 4.5 and 2.5 µs a step for 2 to 16 engines. With 32 engines,
at the load of 16, the machine was saturated, so only the counts are given. Read p50 was then 13, 13, 13 and 30 ms.
Read p99 with 8 engines and sticky routing was 5.2 / 6.0 / 3.3 / 2.6 ms.

## Wrong guesses
- We expected the index to be one of the main savings. On one machine a fetch rides in a batch that is sent anyway.
  Going from 2.5 fetches a step to 0.1 saved storage only 3 to 4 µs, and with random routing "none" is as cheap as any.
- We expected sticky routing to help fingerprints. It did nothing: the engine's own append matched the tag's
  fingerprint, so it fetched what it had just sent. "Everything" exposed that, and "own" was built in response.

## What was chosen
"Own". Its CPU is within the noise of the best with either routing, it makes 45 to 85% fewer fetches than "none", and its
memory is fixed. Fingerprints also wake blocking reads, which would otherwise all fetch at each cut of their shard.

"Everything" makes the fewest fetches, and with sticky routing and few engines it is up to 2 µs a step cheaper. But it costs
the engines 2 to 3 µs more with 16 of them, and its bytes grow with engines times records. Extrapolated to 600
engines and 2M records/s, each engine would take in 36 MB/s and grow by 32 MB/s until a trim, against 4 MB/s and no
growth with fingerprints.

Fingerprints have the same shape of cost, at a ninth of the size. So an engine whose share of the reads is small
stops taking them (`engine.hinted_records_per_read`), which makes it "none" in a large cluster.

## "Own" lost under load
Those runs were light. With 6,000 functions, copying its own appends into the cache took 10 to 15% of an engine's user time, since the record and its entry are both cold by the time that the cut comes.
Prefetching them left 13%. With sticky routing it still cost the engine 0.3 µs a step, and storage saved no more than that: a shipment's next step comes thousands of entries later, and hints aren't searched that far.
So engines are back at "fingerprints". A read straight after an own append takes one fetch beside its fence. The code is at 7471c76. [The method](engine-cache-misses.md#measuring-in-pairs) is a paired one.
