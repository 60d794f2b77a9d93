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
