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
