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
