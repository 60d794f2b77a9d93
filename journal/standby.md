# A standby site

A restore downloads and indexes the whole log: 40 minutes at 20,000 steps a second with a day's retention (extrapolated). The aim is that another site serves within 60 s of one command, at any depth, and that a planned move loses nothing.
[The protocol](../docs/protocol/backup.md#a-standby) has the rules.

## What keeps the folders current
| option | verdict |
| --- | --- |
| Keep only the download current, and restore that at the promotion. | The restore and the indexing still grow with the log. |
| Let the restore's actor go on appending. | It would have to learn trims, holds, purges and the index: a second replica. |
| Make the standby's nodes members that never vote. | The sites would need a connection, and the leader would wait for them before it drops erasures. |
| **Run the ordinary storage loop, and answer its messages from the bucket.** | Chosen. It takes a `CatchUp` and a `Pull`, and the storage code has no line about standbys. |

Each loop could have read the bucket itself. But a stream's shards lie on many loops, so a host would fetch each object several times. One follower reads for all, and serves the loop that is furthest behind first, so that they fall into step.

## Stopping the old site
| option | verdict |
| --- | --- |
| The operator stops the engines, and waits for a lag of zero. | Nothing can check it, and `metalog host` runs engines and storage together. |
| The command calls the old site's leader. | It needs the old site's secret and a way there, and does nothing for a site that comes back after a disaster. |
| The leader stops in memory. | Its successor would order on. |
| **Steps in the bucket, which the copiers have the leader commit.** | Chosen. A point that has the entry proves that nothing is lost, and the same steps stop an old site that returns. Each copier pays one GET a second. |

A cancel and a decision compete for one key, so a cluster never goes on after a handover that was called lossless.
An old site doesn't wait for the bucket before it serves, since no append may depend on the bucket. So after a forced promotion it can serve for a moment, or for as long as it is cut off. Only a lease could end that, and safety here rests on no clock.

A handover with no loss is still a restore: functions are paused, and a workflow that was unfinished then fails if it is cancelled. Telling the two apart would need a second kind of incarnation in the engines, the dispatcher and both SDKs.

## Where it meets other features
| feature | what happens |
| --- | --- |
| trims, holds | They come with the snapshots, and each loop copies held records forward by itself. A mistaken trim reaches the standby too, so only `restore --at` undoes it. |
| erasures | A real leader drops an erasure only once every replica has purged it, and nobody waits for a standby. So each chunk says how many erasures it reflects, as a peer's answer does. My first plan redacted with the bucket's pages, which a restart would have had to read for a whole day. |
| many erasures | A copy that takes 40 minutes would be outdated at 7 erasures a second, and begin again for ever. So the follower goes by way of points that still list the next erasures. |
| fences | The sequencers carry them, as in a restore. |
| expiry | A host that lacks expired log restores anew. Expiry stops at the asking. |
| restores | A restored cluster has its own row of steps, and the standby restores anew. A new life of the same history needs no new copy. |
| upgrades | The entry needs the third cluster version. Before that, only `--force` works, and the old site stops its backup but not its log. |
| quotas | A point has them. |
| late attempts | A client's attempt that the old site never ordered has an unknown outcome, and its retry at the new site makes one record. |

## Checks
The random runs add a standby to the backup's faults. They kill its hosts and cut their power, ask and cancel, and then promote it under load, with or without force. The promoted cluster is compared with the true log.
The first 1,200 seeds found two bugs (simulated). A trim that had waited for a forgetting was ordered after the stop. And with a `keep` of 100 ms, the old site expired the point that a forced promotion had chosen.
Nine rules were taken out in turn, and a story fails for each. Two more have none: that a host takes no point after the asking, which only spares it a new copy, and that a loop's purge holds its next snapshot back.

A model that wrote none of it then tried it on real processes. Steps were numbered by the bucket, and the metalog remembered the last number. So after a cancelled handover and a move to another bucket, the old site ignored a promotion. Steps now go on from the number in the newest point, and a decision is the metalog's last.
One needless refusal is left. If all the old site's sequencers restart after its final point, clients that connect to it then get `restored` at the new site.
