# A node that is slow but alive

## The problem
Every timeout is 120 ms or more. A leader or a primary that stopped for 60 ms in every 100 passed them all, and append p99 stayed at 15 times calm.
Shorter timeouts are no answer, since healthy machines of a large cluster have round trips with a p99 of 15 to 25 ms, and stall for 100 ms now and then.

## Who can tell
| option | verdict |
| --- | --- |
| the node times its own turns | It misses a slow network. Not built. |
| engines complain of their suspects | Behind a door they blame the door, and they have nothing to compare the leader with. Not built. |
| the leader times storage's reports | Chosen. With reports 40 ms apart a stop of 60 ms shows as only 20, so a busy loop now promises one in 10 ms. Under load it sends that many anyway. |
| the leader times its followers | To a slow leader all are slow. |
| all sequencers time one another, and followers complain | Chosen. It costs 100 round trips a second for each pair, and only while there are cuts. |

## What counts as slower
| rule | in the simulator, with noise |
| --- | --- |
| longest delay over twice any other's and 10 ms more, in five periods of six | 3 to 5 needless moves in 20 to 60 s. Some other peer is always lucky. |
| its second best against the second worst of a whole quorum | Still 2 to 4. A busier node has more packets, so it meets an ordinary stall in every period, and its peers only in some. |
| the same with a margin of 25 ms, and the shortest delay with one of 10 ms | None. The shortest delay is free of noise, and shows a slow network. |
| the same, against their third worst (chosen) | None in 48 runs. A stutter shows as 52 ms, and two noisy periods of one peer had hidden it in 2 runs of 32. Now none of 48 does. |

So a node that adds less than 10 ms to every round trip, or stalls for less than about 35 ms, keeps its duties.

## At start-up
At full size, idle storage nodes lost their primaries as slow exactly 1 s after the first election. They had connected half a second after their peers, and
the periods before that counted as silence. A peer is now judged only once it has been known for all six periods.

The lead moved at start-up too, but the logs show ordinary elections, 150 to 340 ms after the first. Their cause wasn't found. No load had begun.

## Circles
A hot shard makes any primary slow, and so may the lead. Doubling a probation only slows that circle down. Instead, a successor that is slow from its
start keeps the duty until it has once kept up. That needs no timer, and a load that goes with the duty costs one move.

## Measured
`tests/faults/slow_nodes.py --rate 5000 --repeats 1 --calm 4`, once, with all 10 nodes on 5 cores of a busy machine. p99 in ms, from 2 s after the fault began. Calm was 10.8.

| node | stops for 60 ms in 100 | sends 1 Mbit/s and loses 2% |
| --- | --- | --- |
| storage | 13.8 | 16.7 |
| leader | 19.4 | 12.9 |
| follower | 16.1 | 10.5 |

Before it lost the lead, the leader with the narrow network also replaced eight primaries that seemed to trail.
A second run, with a calm p99 of 17.3, gave 16.2, 26.1 and 12.9 for the stops, and 31.7, 31.4 and 15.6 for the network.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Slow nodes
The leader notes how late each storage loop's reports come, and how far they trail the metalog. While the log is busy, the sequencers also time
one another, and followers tell a leader that is slow. Each keeps a peer's shortest and longest delay in each of the last six periods of 200 ms.
A node is *slower* than another if five of its six are over twice the other's third worst, and more by 10 ms for the shortest or 25 ms for the
longest. So a hiccup moves nothing, and nor does noise or load that all share. A newcomer is judged only after six periods.

A loop that is behind, and has two primaries more than another replica, first sheds only that surplus. Probation doesn't prevent that.
While it is heard, no replica gets more than an even share of the group's primaries from it.

If the successor is slow too from the start, the cause is the work and not the node. The duty then stays where it is, until that node has kept up
for six periods.
