# A standby site

A restore downloads and indexes the whole log: 40 minutes at 20,000 steps a second with a day's retention (extrapolated). The aim is that another site serves within 60 s of one command, at any depth, and that a planned move loses nothing.
[The protocol](../docs/protocol/backup.md#a-standby) has the rules. This page is of release 0.6.0, and [one-owner](one-owner.md) has what changed since.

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

## What it costs, and how long it takes
A search for a newer point lists every stream, which would cost $300 a month for each host with 24 streams (extrapolated). So many streams are searched less often, at most 10 s apart. In between, one GET a second looks for a handover.

These are measured, one run each, with both sites and SeaweedFS on one machine of 32 cores, under 20,000 steps a second with every tag held. Each time counts from the start of `metalog promote`.

| seconds | records | decided | folders ready | every shard has taken appends |
| --- | --- | --- | --- | --- |
| planned | 0.8M | 1.4 | 2.6 | 5.2 |
| planned | 5.7M | 1.7 | 2.8 | 4.5 |
| forced, after the old site was killed | 0.8M | 0.2 | 0.5 | 3.1 |
| forced | 5.7M | 0.3 | 0.7 | 2.3 |

Nearly all of it is waiting: a second for the copiers to look, one for the last point, one for the hosts to look, and then an ordinary start. Only that start grows with the log, by what a restart does.
A distant bucket adds about six requests for each stream, three times in a row: 13 s with 24 streams at 30 ms (extrapolated). The command is `bench/machine/backup.py promote --depths 1 20 --rate 20000 --up "--cores 12" --bench "--threads 4 --functions 4000"`.

## Checks
The random runs add a standby to the backup's faults. They kill its hosts and cut their power, ask and cancel, and then promote it under load, with or without force. The promoted cluster is compared with the true log.
The first 1,200 seeds found two bugs (simulated). A trim that had waited for a forgetting was ordered after the stop. And with a `keep` of 100 ms, the old site expired the point that a forced promotion had chosen.
Later seeds found a forgetting that was ordered after the stop.
Ten rules were taken out in turn, and a story fails for each. One more has none: that a host takes no point after the asking, which only spares it a new copy. Only random seeds show the two late trims.

A model that wrote none of it then tried it on real processes. Steps were numbered by the bucket, and the metalog remembered the last number. So after a cancelled handover and a move to another bucket, the old site ignored a promotion. Steps now go on from the number in the newest point, and a decision is the metalog's last.
One needless refusal is left. If all the old site's sequencers restart after its final point, clients that connect to it then get `restored` at the new site.

## The rules in detail, as of 0.6.0

- Its placement depends on its configuration alone, so hosts that begin at different points agree.
- A loop gets no snapshot that has dropped an erasure which it has yet to purge, and no log from before an erasure that its snapshot has dropped. A host that is far behind therefore goes by way of earlier points.
- Whatever else a replica would need peers for, the host restores anew.

2. The command picks its point after the asking. A host takes a point only if it finds no asking afterwards, and the same holds for the expiry of older points. So no host is past the chosen point, and that stays whole.
3. The decision names the point and the restore's ID. Each host follows to that point, and writes only its sequencers' folders, which carry the later erasures and fences.
4. The old site's copiers stop at the decision, and its metalog takes no further step. A page of erasures counts only if there is no decision after it was written, so the hosts read every erasure that `erase --wait` has confirmed.
