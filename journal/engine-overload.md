# Holding requests back in the engine

## The problem
At first an engine refused requests only when its memory for them was full, which is about 80,000 reads. The
guess was that this, and the primaries' own bounds, would do. It did when the engine was the bottleneck. When
storage was, the excess queued in the sockets to the replicas, where neither side's bound sees it. Appends timed
out and were sent again, primaries looked slow and were replaced, and goodput fell for as long as the load lasted.

## What was measured
`metalog bench --rate 30000 --burst-rate 700000 --burst-at 1 --burst-seconds 5 --max-functions 200000`, with 3
engines and 3 storage loops, on a 32-core VM that other work kept at a load of 60 to 110. The peak is from a
closed loop just before each run. Figures are thousands of steps a second.

| engine | peak | the burst's five seconds | appends sent again | failovers |
| --- | --- | --- | --- | --- |
| memory bound only (4f05a36) | 281 | 407, 262, 181, 127, 88 | 21% | not counted |
| the same | 348 | 498, 262, 173, 132, 121 | 19% | 24 |
| the same; it never filled its memory | 130 | 205, 298, 236, 284, 290 | 0.6% | 0 |
| with the throttle | 333 | 386, 336, 302, 303, 303 | 0.3% | 0 |
| the same | 205 | 192, 226, 249, 295, 345 | 0.7% | 0 |
| the same, less its own turns | 283 | 440, 317, 335, 331, 262 | 0.2% | 0 |

## What was chosen
A limit on the requests being worked on, which shrinks while most answers are slow. The rest wait in the engine,
with no timers and no copies on the wire. Refusing them instead would add a retry for each. A limit for each
storage loop would also cover one overloaded node among many. Neither was built.

The first version counted the engine's own long turns as queueing. With a single engine it gave 56 to 94 in the
burst against a peak of 221, with 4.9 million refusals, so those turns are now subtracted. Two later runs of that
shape averaged 85% and 99% of their peak, but neither reached the point of refusing, so they don't prove the cure.

## A budget for repeats
The throttle didn't help where the queue was elsewhere, or already long: an engine sent each unanswered append again at least
twice a second. To see that in the simulator, its hosts got a cost for each message. The table has 60 engines and 4 relays,
with 30,000 steps in one second, when either the relays or the storage nodes can take about half of that (`Overload.*`). Simulated.

| what is short | version | longest step | repeats for 60,000 requests |
| --- | --- | --- | --- |
| relays, 25 µs a message | 0760218 | 1.7 s | 83,000 |
| | with the budget (485710a) | 0.93 s | 12,000 |
| relays, 50 µs | 0760218 | 22 s | 821,000, and nearly all engines went past the relays |
| | with the budget | 3.4 s | 34,000 |
| storage, 120 µs, eight seeds | 0760218 | 0.76 to 6.8 s | 900 to 216,000, with up to 69 failovers |
| | with the budget | 0.75 to 5.4 s | 1,300 to 52,000, with up to 35 |
| | and an allowance at the leader (6635dda) | 0.75 to 0.81 s | 700 to 1,700, with one at most |

Wrong guesses on the way:
- **That evidence of loss needs no budget.** The first version repeated for free whatever had gone through a relay that the engine
  had left. But overloaded relays take turns at being ahead, so engines kept moving: 710,000 repeats for 96,000 requests,
  with 160 engines. Such repeats now have an account of their own, and each move makes the next one slower.
- **That a stalled engine may as well send 100 repeats a second.** Times hundreds of engines, that is a load of its own.
  An empty account now gains 16 a second.
- **That the engine was all that needed mending.** With storage short, the repeats came from failovers. The first loop to trail by 150 ms lost its
  shards to one that trailed by 100, which then got all their pending appends again. So the leader now gives a primary
  more time while its followers trail too. A silent primary gets none.
- **That a refused repeat only delays.** A fetch that had gone to a silent follower never reached the primary's line for the disk,
  and others passed it. An existing story caught that. Such a fetch now comes back for free.

The price: an engine with little recent traffic that loses hundreds of appends at once, with no failover or change of relay, sends most of them again only after 2 s.

The throttle's threshold grew by twice the shortest round trip. Through relays on separate machines an ordinary loaded read was 5 to 7 ms slower
than an idle one, and more at p99, and a throttle that closed there would cap an engine at 256 requests. That is a precaution, not a measurement.

## Why latency rose again after a burst
In three of four runs, a step's p99 went back to seconds a while after the burst. I suspected repeats. Counters, sampled each second, showed
under 700 repeated appends a second, but reads from disk climbing from none to 76,000 a second. The benchmark replaces stuck functions, each replacement
begins a shipment, and so the burst leaves eight to forty times as many alive. They then live longer than the log's newest part stays in memory.

With 80,000 functions, [keeping live tags' records in memory](cold-reads.md) cured it. With 400,000 it didn't. A profile of a storage loop was flat,
with a third in fetches. Two checks showed that it is capacity: with `storage.recent` at 3 GiB the rise was gone in both runs, and a closed loop
with 400,000 live shipments fell from 340,000 steps/s to under 150,000 within 10 s, with no burst at all. The figures are in [capacity-figures](capacity-figures.md#overload-overload-rude).
