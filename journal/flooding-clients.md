# Keeping a flood from its neighbours

## The problem
An engine shared its memory fairly, but not its place in the queues. With one flooding connection, other clients' reads had
a p99 of up to 126 ms beside appends and 262 ms beside scans (`bench/size/measure.py rude`).

The queues were found by reading the code, not by tracing. The changes were measured together, so their shares aren't known.

| queue | what one client could put in it | now |
| --- | --- | --- |
| the sockets to storage, and its turns | 31,000 appends, since the throttle starts only at 15 ms of queueing | a window of 4 MiB |
| the throttle's backlog | enough that everyone waited for the limit to drain | who has nothing waiting may pass it by a quarter |
| storage's answers, and the engine's copying of them | four pages of 4 MiB | two of 512 KiB |
| the engine's turn | 7,000 small reads | about 1,024 |

## What was measured
Read p99 of the neighbours in ms, in three runs of each build, taken alternately on a 32-core VM at a load of 70 to 115.

| the bad client | before | after (9b79bcb) |
| --- | --- | --- |
| none | 3.9, 2.5, 2.3 | 2.2, 2.5, 2.4 |
| floods reads | 6.4, 8.3, 4.3 | 3.5, 3.3, 3.5 |
| floods appends | 15, 13, 27 | 10, 7.2, 8.1 |
| floods scans | 50, 44, 52 | 5.2, 5.8, 4.5 |
| never reads | 10, 18, 4.5 | 3.3, 2.6, 3.4 |

Their appends' p99 beside an append flood went from 44, 85, 50 to 79, 14, 16. The cause of the 79 wasn't found.

The peak, with 16,000 functions at a load of 155 to 230, was 327, 291 and 260 thousand steps/s before, and 224, 332 and 385
after. CPU a step was 16.0 to 18.5 µs before, and 13.2 to 16.4 after. That is too noisy to show a small change. A count says
more: the backlog was empty in 23 of 24 samples, so the window hardly touches that load.

Two more runs of each, at a load of 100, gave 400 and 290 before, and 363 and 385 after, with an empty backlog throughout.

With a burst of 640,000 steps/s, at a load of 125 to 170, goodput was 158, 176 and 212 thousand before, and 197, 229 and 186
after. `measure.py overload` had stalls of seconds after its burst with the new build. Its one run with the old build failed
with timeouts, so they are probably older than this change. They weren't traced.

## What failed
The first version gave small pages to every scan that had neighbours, and divided the shards' shares to match. One honest
scan then fell from 1.5M records/s to 0.25M. The likely cause is that a shard's records come in runs longer than such a share,
so most windows were cut short. Now only a client that asks for more pages than it may have gets small ones, and the shares
stay large. An honest scan runs as before.

## Not built
| option | why not |
| --- | --- |
| a limit on each client's rate | It needs a number from the operator, and wastes an idle cluster. |
| a window that counts an append until it is answered | One dead shard would fill it, and stop the client's appends to the others. |
| a second connection to storage for large answers | It shortens neither storage's turn nor the engine's. |

## Loaders whose batches span shards
96 loaders each sent one batch at a time, of 1,000 records with three further tags. An engine's least credit is one request for each shard, so all their
288,000 links were under way at once. Measured with `tests/faults/link_flood.py --seconds 8`, once each, with 10 nodes and the loaders on 5 cores:

| change, each on top of the last | records/s, 8 loaders | 96 loaders | failovers | a bystander's longest wait |
| --- | --- | --- | --- | --- |
| none | 65,000 | 45,000 | 16 | 2.2 s |
| a loop has about 1,000 links of batches under way | 74,000 | 62,000 | 0 | 2.1 s |
| such batches have an account of their own at the engine | 80,000 | 83,000 | 0 | 0.15 s |

The bound is a loop's and not a primary's, or it would grow with the shards on a machine. It is split by the shard that links go to, and a link counts only until it is
ordered, so a dead shard blocks nothing else. Pacing one batch's links would have kept more batches open for longer, so a batch starts whole.

I took the bound for the whole cure. With a cost for each message, the simulator still ground to a halt: 12 batches of 96 got through in 10 s. A link that had been open
for 50 ms asked all three home replicas for its fate, again and again, and nine messages in ten were those questions and their answers. Now one link asks for its whole append.
