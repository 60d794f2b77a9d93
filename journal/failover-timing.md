# When to suspect a primary or a leader

## The problem
A client may wait 250 ms for a lost storage node and 300 ms for a lost leader. Yet a calm cluster on a machine
with more threads than cores must not fail over, and a failover that comes faster than a sync is a livelock.

## Choices
| question | rejected | chosen |
| --- | --- | --- |
| which clock | the real one: a leader that was paused finds everyone silent | one that moves at most 35 ms in a turn |
| a shard that doesn't advance | always fail over and double the timeout: slow disks then cost failovers for every batch | only if fewer than f+1 replicas have *received* the entries |
| a primary that talks but can't hear | silence alone misses it | reports carry the metalog index, and trailing counts as silence |
| who campaigns | random timeouts: their spread comes out of the 300 ms, and a split vote doubles it | fixed turns 15 ms apart, after the last leader |
| a broken connection | ignore it, or act at once | a follower campaigns at once, since pre-vote makes a wrong guess free; a primary gets 40 ms |

The rejected sides were argued, not built.

## What we got wrong
- **A hung disk on the primary looked healthy**, because its followers made the quorum. The whole-cluster simulator
  found shards stuck for good once that primary needed to read. It is now replaced after 200 ms.
- **A hopeless pre-vote woke both followers in the same instant**, and they split the vote. Their timeouts had also
  been doubled by elections that had succeeded, so the outage lasted over a second. A story found it by accident.
- **A wait without a quorum was held against the primary**, so it was replaced the moment that its followers came
  back. It showed in the logs of real processes during a change of members.
- **Reviewing every shard every 10 ms** and hearing every loop every 25 ms took 4.2% of a core on an idle leader of
  200 shards and 6 storage nodes. Skipping reviews while nothing is new, and reporting every 40 ms, made it 2.1%, and
  1.3% for the default cluster. (Measured for 10 s each, on a machine that other work overloaded.)

## Measured
The longest append in `metalog bench --functions 200 --rate 3000 --seconds 4`, with the fault at 2 s: 4 storage
nodes and 3 sequencers on one 32-core machine, whose load average from other work was 30 to 60. Three runs each.

| fault | longest append, ms |
| --- | --- |
| none (one run) | 66 |
| leader killed | 38 to 53 |
| leader paused | 130 to 150 |
| storage node killed | 76 to 107 |
| storage node paused | 158 to 170 |

The logs of those 100 s show no election and no failover but the ones that the faults called for.

## Measured stalls
From `tests/faults/stalls.py --rate 50000 --repeats 1 --calm 5`, three runs on a 32-core VM that ran nothing else: 4 storage
nodes, 3 sequencers, 3 engines and 8 shards with TLS, at 50,000 steps a second. Each fault lasted 1.5 s. Waits are in
milliseconds, for appends and strong reads together.

| fault | its work: longest | other work: p99 | longest |
| --- | --- | --- | --- |
| none | | 5.4–6.2 | 10–12 |
| storage node killed | 66–72 | 5.1–5.4 | 7–8 |
| storage node paused | 160–168 | 4.8–5.1 | 8–12 |
| storage node stopped 90% of the time | 161–165 | 5.1–5.8 | 9–11 |
| a killed storage node comes back | 26–74 | 11–31 | 25–79 |
| leading sequencer killed | 12–27 | | |
| leading sequencer paused | 134–172 | | |
| leading sequencer stopped 90% of the time | 63–141 | | |
| following sequencer killed, paused or slow | | 4.4–6.6 | 6–13 |

A storage node's work is that of the shards whose primary it is. For the others it is a follower, or nothing. A node
that catches up is noticed here, where all share one disk.

The calm seconds had no failover. A machine that starves its nodes does fail over: with a load average of 137, and more
load than it could then carry, ten seconds had 9 failovers and elections.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Failover
| the primary | noticed after |
| --- | --- |
| has restarted, is stopping, is draining or reports damage | the next review, within 20 ms |
| has a broken connection to the leader or, in a large cluster, to a relay | 40 ms |
| is silent, or trails the metalog | 150 ms |
| has entries that f+1 able replicas haven't received | 150 ms |
| hasn't synced what its followers have got ordered | 200 ms |
| is slower than f+1 of its followers | 1.2 s |
| has refused entries while its disk finished nothing | 2 s |
| has entries that are stuck for any other reason | 2.4 s |
| can't be connected to by some loops, and another replica by fewer | two failed dials, if it has been live for 2 s |
| has a full disk, while f+1 replicas have room | the next review |
| has room, while fewer than f+1 do | the next review. A full primary refuses records, so trims get through. |
| is full, and has a record that its full followers refuse | 150 ms |

The new primary is a live replica that holds the ordered length, and has the fewest primaries. Without one the
shard waits, and `metalog status` says why. A shard's timeouts double, up to 32 times, with each failover until an
epoch makes progress. Replicas that only wait for their disks cause no failover. Nor does overload that all of them share: a
primary that still reports gets four times as much longer as its followers trail the metalog, up to 2 s.

A slow leader or network makes every loop late. So the 150 ms grow to three times the silence or lag that three storage loops in four have reached, if that is more.
One loop that is late by itself is still replaced as quickly.

A loop that was replaced for being slow or silent is on probation for 2 s, and up to 64 s if that repeats. After
that, primaries move back to it, one every 100 ms at most, until they are even.

| the leader | a new one is elected after |
| --- | --- |
| is stopped | one sync and one round trip: it names a successor |
| has broken connections | the first follower's turn, 0 to 5 ms |
| is silent | 120 ms, and 15 ms more for each follower that lets its turn pass |
| is slower than a majority | 1.2 s, when it passes the lead to one of them |
| hears no majority | 150 ms, when it resigns |
| hears too few replicas of most shards | 1 s, when it passes the lead to the next in turn. That doubles, up to 8 s, each time the lead comes back. |
| hears too few replicas of some shard, and another sequencer hears enough | 1 s, when it passes the lead to that one |

Silence is measured on a clock that stands still while the sequencer isn't running. So a leader that was paused
blames no one. Election timeouts double while elections fail, which lets slow disks finish one.

A storage loop without a leader asks every sequencer for one, and the others tell the leader who asks. So a shard
that is down moves the lead nowhere, unless most are, and nor do loops that are heard but overloaded. While the lead then goes round, each sequencer remembers since when
loops have been away, so `rebuild_after` still elapses.
