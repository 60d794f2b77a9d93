# A generator that checks every answer, cheaply

## The problem
At 1M steps/s the generator shares 32 cores with the servers, so it may use about 5 µs a step: 3.5 operations through the
real client, and a check of each answer. Across machines it must hand each shipment, with its expected state, to a random
generator, where one message costs 30 µs or more.

## Expected state
Keeping each shipment's records, or even their numbers, grows with the long tail and would have to travel. So data follows
from (tag, ID), and a shipment carries only a count and a running digest of its sequence numbers, twice: for what was
acknowledged, and for what was last read. That is 68 bytes on the wire whatever its length.

The job as specified has a hole: all its conditions hold, so a server that ignored conditions
would pass. One append in 1,000 is followed by one whose condition is stale.

## Handing over
These were compared on paper, and only the last was built.

| option | verdict |
| --- | --- |
| a random destination for each shipment | with 100 generators, about one message a shipment |
| a random destination for each 5 ms batch | pools do a random walk: after 60 s the spread is about 11,000 shipments, for a pool of 4,000 (computed) |
| a shuffled round of destinations | one message each 5 ms, and an even share for all |

## Cost
I expected system calls to dominate, and grouped threads by engine to make batches larger. With 16,000 functions on 4 threads
the kernel had only 13% of the profile. The top entries were cache misses: on the pending operation, and on the function that
its callback points to. The client now looks at 16 answers at a time and prefetches both (5034afb).

| measured, three alternating runs of 2 s, on a 32-core VM that was busy with other work | generator CPU a step |
| --- | --- |
| fc2f90d | 7.4, 7.2, 7.2 µs |
| 5034afb | 4.4, 4.2, 4.4 µs |

The command was `metalog bench --functions 16000 --threads 4 --seconds 2 --trim 5`, on 3 storage nodes, 16 shards and 4 engines.
At low load the cost is wake-ups instead: 34 µs a step at 20,000 steps/s (measured before that change, with `--history`).

Reading a page ahead in `replay` (2079f2b) was meant to hide the 26 ms that a 100,000-record tag costs the generator. The
machine was too noisy to show a gain: 90 to 129 ms before, 123 ms after.

## Trimming by default
A long run needs trimming, but a trim deletes the whole log's prefix, the user's records too. So it is the default only where
nothing can be lost: a local cluster whose log is empty at the start.
