# A relay puts a hot tag's fetch after its fence

## The problem
Through relays, the p99 of reads was twice their median even on a nearly idle cluster: 12.5 against 6.0 ms, with
a round trip of 2.4 ms (measured, 60 engines). At 200,000 steps/s the engines counted 23,700 second fetches a
second, 5% of the reads. A busy depot always has open links, so only an answer that reaches the fence will do.
The replica hears cuts two hops after the leader, so a fetch that leaves beside the fence nearly always falls
short. Such a read took four round trips.

## Options
| option | round trips | verdict |
| --- | --- | --- |
| fetch beside the fence, then again | 4 | what there was |
| the engine fetches only after its fence | 4 | saves the wasted fetch, and no time |
| answers carry the open links | 2 | 12 kB a fetch: see [ordered-only answers](ordered-only-answers.md) |
| the relay holds the fetch for its own fence | 3 | chosen |

Only the first and the last were built. The relay's fence is merely a good guess at what the engine will need.
The engine still judges the answer against its own, so no safety rule moved.

## Result
Second fetches fell from 23,700 to 6,500 a second (measured, in runs with a pace of 2 ms and 1 ms). The p99 of
reads hardly moved, from 29.9 to 28.8 ms at the same pace: under load the network's own tail is larger than the
round trip that was saved. The gain that remains is load. A hot tag's shard sees one fetch for each relay and
round, however many engines read it.

## Tags that are written directly
Open links were the only sign of a hot tag. With one that took 12,500 appends a second itself, six reads in ten needed a second fetch (measured).

| sign | verdict |
| --- | --- |
| a flag in the answer, "this tag has pending records" | exact, but changes the wire format |
| a second fetch marks the tag for a while | once it works there are none, so the mark expires and the slow reads return |
| the answer has a record newer than the tail at the read's start | chosen: it shows whether or not the fetch was held |

Only the last was built. It errs toward hot, which costs a read three round trips instead of two, and saves others from four. In a story, 20 rounds
of two engines' reads went from 20 second fetches on an engine to none, and from 59 fetches at the replicas to under 40 (simulated).
With 60 real engines and 3 relays on one machine, and 25,000 reads and 12,500 appends a second on the tag, 274 of all 37,700 reads a second
needed a second fetch, and replicas saw 7,500 of the 32,200 fetches (measured, one run).
Fewer than three round trips would need pending records in the answer: a replica hears of a cut a hop after the relay, and its answer takes another.
