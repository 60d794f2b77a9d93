# When an engine asks a second replica

## The problem
A dead or paused replica should hardly be noticed, so a fetch is repeated elsewhere after a few milliseconds.
But when storage is merely busy, every repeat adds to the load that caused it.

## What was tried
All figures are measured with `metalog bench` on one 32-core VM (3 storage loops, 2 engines, closed loop), from
one engine's counters. Other work kept the machine's load between 25 and 45, so the runs are saturated and noisy.

| timeout | functions | fetches that were hedges |
| --- | --- | --- |
| twice the mean round trip plus four deviations, both averaged over 16 answers (until a77bc49) | 4,000 | 9.8%, which is the cap |
| the same | 2,000 | 1.2 to 7.2% in eight runs, median 3.7% |
| the deviation falls 64 times slower than it rises, and a needless hedge counts as a sample (a77bc49) | 2,000 | 0.8% in one run |

The wrong guess was that TCP's estimator would carry over. Answers arrive in batches of hundreds with one round
trip, so 16 samples are one batch, and the deviation is nearly zero after each. And the slow answers were never
sampled, since their fetches had been sent elsewhere by then.

## What was chosen
The third, with two guards. Hedges may add a tenth to the fetches, past a burst that covers a replica's death.
A replica that timed out gets one fetch every 100 ms until it answers in time, so a paused one delays ten reads
a second and not a third of them (a story counts one hedge in 20 reads).

Fetches go to the primary first, not to a random replica. That is reasoned, not measured: a follower may lack
an ordered batch, which costs a second round trip, and primaries are spread over the nodes already.

## Later changes
A fixed burst of 2,000 suits two engines, and is 1.2M repeats among 600. And when the queue is on the way to all replicas, each looks silent, which
allowed every repeat. Both gave way to [a budget](engine-overload.md#a-budget-for-repeats) that follows the engine's rate.

Every first hedge also went through the spare relay, where it is a packet of its own each way. It now takes the usual relay if that has just been heard.
With a replica pausing for 40 ms in every 100, an engine sends its spare 10 messages a second, all of them comparisons, and sent 17 before (simulated, at 500 steps/s an engine).
Comparing less often was considered and dropped: it is 0.3% of a large cluster's writes (computed), and the quickest way to find a relay that is steadily slow.
