# Suspicion among many peers

## The problem, and how it was known
Once the leader no longer drowned, 72 racks did 2M steps a second at a mean step of 123 ms, where 24 racks took 67. A request spent 15 ms between its relay and a replica (medians, measured).
The first guess was that 48 gateways share too few frames. But the relays' own counts gave a gap of 9 ms for each of 48, and so a wait of 4.5. The wait fitted 144 peers.
And indeed **each engine suspected 83 of the 144 storage loops**, and 22% of the appends passed a gateway where two thirds should. With 24 racks it was 10 of 48, and 2cda94a had 20 at its peak.

A peer was suspected when it lagged by four times what *the overtaking answer* took. Among 48 that is the luckiest one, which waited for no frame. A suspect's requests go to its
primaries, so the relay's frames are shared among three times the connections. Waits then spread from 0 to 27 ms, and every peer looks slow beside the luckiest. The state keeps itself up.

The simulator had no noise, and showed 5 or 6 suspects. With each machine stalling for 2 to 20 ms, six times a second, it showed 78.

## Options
Simulated, one run each: `traffic_sim --racks 9 --storage 16 --shards 32 --rate 6667 --stalls 6`.

| option | suspects for each engine | mean step, ms |
| --- | --- | --- |
| none | 78 | 61 to 65 |
| A: a late answer doesn't count if the same peer has answered a later question | 62 | 58 |
| B: lag is measured by the overtaker's own mean | 7 | 43 |
| A and B | 4 | 47 |
| A, and lag is measured by the role's mean | 1.5 | 41 |
| **A, and by the role's mean, up to four times the overtaking answer** | **1.4** | **38** |

B leaves the connections that are seldom used, which never wait for a frame and set the measure too low.

A is the cure for a known bug: an append with links gets its claim only after a cut, and its gateway was blamed. A mark in the answer would have cured that one case. A needs no
message, and also covers a fetch that a relay keeps for a fence, and one that waits for a cut. Such an append now also waits three timeouts before it is repeated, and its repeat blames nobody.

## A wrong guess
That the mean would do for every role. An engine compares just two relays, and nearly all answers are from the present one. When that became slow, so did the mean, and nodes stayed with a hub that was 20 ms away.
A story found it. The same would happen among three replicas, so the mean counts only from ten storage loops on, and in full from twenty.

## Twice the gateways
With two loops on each storage node, 72 racks fell from 7.1M steps a second to 3.8M, and engines had many suspects again (measured). The cause was the "four times" above. A frame to one of 96 gateways
leaves every 2.7 round trips, so the luckiest answer is far more than four times quicker than the mean, and the same state kept itself up.

Simulated, one run each: `traffic_sim --racks 9 --storage 32 --shards 32 --rate 10000 --stalls 4`.

| option | suspects for each engine | mean step, ms |
| --- | --- | --- |
| up to 4 times | 27 to 40 | 91 to 99 |
| the same, and a late answer shuns nobody | 5 | 72 to 78 |
| the same as the first, and an overtaken append blames nobody | 13 to 17 | 73 to 78 |
| the same as the first, and a quiet connection's gap is at most twice the usual | 10 to 14 | 73 to 78 |
| up to 6 times; 8; 12 | 7; 1.2; 1.2 | 76 to 81; 70 to 76; 76 |
| the mean, with no limit | 0.9 | 73 |
| **up to 4 times, or a 24th of the storage loops that it has asked** | **0.8 to 2.4** | **65 to 75** |

The mean alone lost 4% of the peak on 72 racks of uneven machines (two seeds, `--racks 72 --engines 1 --rate 4000 --functions 400 --stalls 2 --uneven 2 --frame-ns 20000 --request-ns 70000`).
There the few suspects are the slow loops, and suspicion unloads them sooner than the [relay's watch](room-at-gateways.md) does. The chosen limit leaves clusters of up to 119 loops as they were, and lost 1.5% in those runs.

I also guessed that repeats of fetches that were only waiting for their frames added to the relays' peers. They were under a thousandth of the fetches.
