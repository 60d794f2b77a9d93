# Searching for collapses

## The problem
The random runs check answers, and their turns cost nothing, so they can't find a state in which the cluster's own reactions keep it overloaded.
`Strain.*` gives messages, packets and disks a cost, offers 70% of the measured peak, strikes once, and requires calm to return. All figures are simulated.

## Found
| what stayed overloaded | cause | fix |
| --- | --- | --- |
| 10 of the first 30 seeds, all with links | A link without hints asked three replicas for its fate, and again after 5 ms. The queue of questions made the next hints late. Throughput fell to a tenth, for good. | A loop has 32 questions open at each peer, and a link asks one replica at a time. |
| 3 of the next 80 | A link whose hints were fine still asked after 50 ms, in case a notice was lost. Once a fault had made appends that slow, the questions kept them so. | It asks after 500 ms. A lost notice is rare, and delays only conditions on that link's tags. |
| 3 of the next 150 | After a failover one loop had two shards, fell behind, and lost both to a third, which then had three. Probation kept the idle loops from getting any back. | A loop that is behind first sheds its surplus, with no blame. |
| the lead, which went round every second | Overloaded loops trail the metalog, and the leader counted them as unheard. | Only silence counts. |
| appends with links, for 200 ms after each move of a primary | The new primary dropped a link that came before its epoch did. | It says so, and the link comes again in 20 ms. |
| 5,000 blocking reads of one tag, for seconds | An unused credit was at its largest, so all were fetched at once, and hedged outside the budget once their replica was a suspect. | Requests under way at a shard at most double in each round, from 64. |
| the same, when they woke | Each waiter gave up on the shared fetch after 20 ms and sent its own: 1,036 fetches for 500 waiters behind a silent shard. | That timer is gone. The shared fetch is hedged like any other, and lets its riders go if it must wait for a permit. |

### Later seeds
A failure now prints a timeline of p99, requests, epochs and primaries, which showed each of these.

| what stayed overloaded | cause | fix |
| --- | --- | --- |
| 9211, for 3 s after the leader lost power | It booted and led again before any loop missed it, so it had no subscribers. Loops still got the cuts, by catching up, but no hints for a second, and every link asked for its fate. | Nodes subscribe again in each new term. The worst p99 fell from 2,341 to 220 ms. |
| 9002 with the burst, whose primaries went 3-3-0, 6-0-0, 3-0-3 | A loop that had been behind a moment ago didn't qualify for another's surplus, so that one lost all its primaries, to whichever loop kept up just then. | It qualifies, and a loop that is only behind hands no replica more than its share. The last second's p99 fell from 2,000 to under 700 ms. |

I first blamed 9211 on hints that trail their cuts, and taught links to follow those. It gained nothing, and went. Three other guesses didn't cure it either,
but they pay when all hints are lost. These are the questions and the worst p99 in ms, on seeds 9211 and 9002 with that fault forced:

| | 9211 | 9002 |
| --- | --- | --- |
| none of them | 5,714; 308 | 8,741; 495 |
| all | 1,828; 136 | 3,833; 175 |
| all but that a follower waits for its primary's outcome | 4,337; 244 | 7,754; 497 |
| all but that a link asks again only after its answer | 2,651; 208 | 5,707; 317 |
| all but that an answer lets the link follow the hints again | 2,124; 158 | 4,036; 193 |

Seeds 9228 and 9002, as they are drawn, pass since credits go by the loops' own queues. 9228's calm p99 fell from 550 to 41 ms.

### The burst of readers
The p99 in ms of the last second, on three seeds whose fault was forced to be that burst. Calm is 5, 6 and 13.

| option | 9000 | 9003 | 9006 | |
| --- | --- | --- | --- | --- |
| before | 352 | 1,029 | 625 | |
| hedges away from a suspect come from the budget too | 11 | 14 | 15 | A paused replica's fetches would wait for up to 2 s. |
| the credit in bytes falls to four times its use, or 256 requests | 5 | 82 | 14 | |
| the same, or 64 requests | 5 | 6 | 13 | One large append would take it all, and hold up small ones. |
| a window of requests beside the credit (chosen) | 5 | 6 | 14 | The measured peak was the same on the three seeds compared. |

A burst now needs a few more round trips: seven for 5,000 requests to one shard. On a fourth seed, 9002, removing the riders' timer took that p99 from 2,602 to 1,582.

## Wrong guesses
- The peak of a closed loop, measured over a fixed time, was far too high for mixed work: light steps ended, and heavy ones piled up. It now counts the time to drain.
- One cost for all of storage's messages made cuts as dear as appends, and showed collapses that no real machine has. Only requests are dear now.

## Seen, and not fixed
- With fewer engines than relays, two of the relays in use may share a door, which then has twice the load. Engines aren't members, so no node can count them. The search draws that
  shape again, and 18 of 18 seeds with six relays forced pass. But one with 3 engines had a p99 of 278 ms before any fault, which the search takes for calm.
- Seed 9002 with the burst still misses its deadline. The readers' first fetches aren't shared, and cost their shard's loop 0.8 s, which takes 3 s to make up.
- A leader with a lossy network once moved 100 primaries, and they came back at ten a second.
- When a batch's links keep a loop busy for over 100 ms while its peers are idle, it loses its primaries as silent, and gets them back later. That costs a p99 of 200 ms.
- With all the fixes above, 163 of the 167 new seeds from 30000 on pass. In 30003, 30007, 30013 and 30059 an overloaded loop loses all its primaries, which leaves the other two
  with 105% of what they can carry. They get rid of none for seconds, since a loop is *slow* only if both its peers are quicker, and probation keeps the idle one from getting any back.
  30013, with hot tags, gets there before its fault, and stays. Letting a loop shed its surplus as soon as the lighter replica alone is quicker should cure that, and wasn't tried.

## A thousand more seeds
30003, 30007 and 30013 pass on the new data path, as do all 120 seeds from 30000. Nothing was aimed at them, and a seed's run changes with the code.
Of 1,080 new seeds from 50000 on, 4 failed. Three were recovering when their time ran out.

| seed | what happened |
| --- | --- |
| 50111, 50438 | A node with 15 or 20 primaries restarted. It must be steady for 2 s, and then gets them back at ten a second, while its peers are nearly full. |
| 50145 | Hot tags overloaded a loop before the fault. It lost all its primaries as slow, and so did a second one. |
| 50824 | With no failover, and from before its fault, p99 swung between 25 and 150 ms about once a second, and the appends sent with it. That looks like credits that shrink too far, and wasn't traced. |
| 40110, one of 300 on an earlier commit | A loop lost its primaries as slow while it was already working off a fault's backlog. |

Moving several primaries at once should mend the first two. But a move stalls its shard for about 100 ms, and two shards of 200 make a p99, so I left it.
Sparing a loop whose delay is falling should mend the last, and wasn't tried. Nor was a quicker verdict on a leader whose network turns slow, which now takes five periods of 200 ms.
