# Failures that were seen once (open)

Neither has a case on real processes. The story `MostRelaysSlow` shows the first, and is expected to fail. The second is no bug any more: a trim has ceased to [free an ID](../../window-of-request-ids.md), and the code that dated releases for that is gone. It met no forgetting, so it wasn't the refusal after one. Seeds drift, so replay each at its commit.

| found by | how it showed | what is known |
| --- | --- | --- |
| `metalog-sim --seed 7023775` at ef0eb93, one of two failures in 25,000 seeds | With 18 of 19 relays very slow, an engine served nothing for over 10 s, and ended a blocking read. | The answer was true. The engine didn't leave its slow way. [The earlier fix](../ordering/slow-fences-end-a-blocking-read.md) only waits longer. |
| A model reading changed tests, with `tests/outside/run.py --seed 5 --seconds 70` at 6892744 | After a `release` with `before`, a whole release and an acknowledged trim, an append with the given-up ID was refused for good. | The tag's last record and the `before` were both above the trim point. Not repeated. |

## The slow relays
That seed passes today, but a short story shows the same: 4 engines and 19 relays, of which 18 get a link delay of 2 s after 3 s. Some engines then settle on a slow relay, where each read takes 8 s, though one relay is quick (two of three seeds).
With a cost of 60 ms for each message in place of the delay, three reads in a row timed out after 12 s each. It wasn't tried on real processes.

By reading, an engine compares its relay only with its spare and a few that rank higher. A spare that is as slow still answers its probes, so it is never replaced. Timeouts follow the round trip, so soon no fence counts as late.

**Tried in vain,** in `Upstream`, and taken out again:

- Taking another spare every 200 ms while a fence is over 1 s late. Two of three seeds still failed.
- Doing that also while the relay's round trip is over 1 s, and keeping a spare that is quick. In two of eight seeds one engine was still slow. Why wasn't traced. It may go back to a slow relay that ranks higher.
