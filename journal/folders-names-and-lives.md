# Folders, names and lives

Three faults had one cause: a node took its folder, its name and its history on trust.

| what was done | what happened |
| --- | --- |
| six storage nodes started once on each other's folders | 200 of 200 acknowledged records were gone for good |
| two processes ran under one name | they evicted each other while `status` passed, and twin sequencers forked the metalog |
| folders were copied back from a backup | a paused `read --follow` went on, and skipped 20 of 30 new records |

## Folders
A label in each loop's folder settles new data. The hard part is a released folder, which has none.

| option for a folder with no label | why not, or why |
| --- | --- |
| label it at the first boot | The first boot may be the mistaken one. |
| keep unplaced shards on disk until they are safe | A loop's shards share segments, so leftovers would pin space, and checkpoints would have to carry them. |
| halt if it has an unplaced shard | Safe, but a node whose shards were rebuilt elsewhere before the upgrade would need an operator. |
| judge by the shard's last removal | An idle shard has no batch after the removal, so a current replica looks like a removed one. |
| **stay silent until the leader says that those shards are whole elsewhere** | Chosen. It uses the status command, and also covers a damaged label or anchor. |

A sequencer's folder on another sequencer is only an old disk, which learners make safe. So it is labelled once it votes as a member.

The number of loops isn't in the label: the metalog has it. A start with too many loops left empty folders, which then refused the
right number, so only a folder with an anchor counts.

## Names
The first plan was to arbitrate in the leader alone. But connections are kept by address, so twins take each other's connections long
before either registers, and the incumbent then looks silent. The check went into the transport: ping the old boot, and refuse the newcomer on a pong.
A pong that echoes the newcomer's boot proves that both ran at once, so a refusal needs no clock. Only giving up on the incumbent does.

Holding every registration back while the old boot had lately reported made a restarted primary's failover wait up to 100 ms, and
four stories of the sequencers failed. That rule now applies only if the old boot reports through a relay, where the leader may have no connection to ask on.

A cluster's only sequencer dials nobody, so nobody refused its twin. Having it dial the storage nodes would use the same check, but a
second's pause of the first process would then hand them to a twin with another metalog. So before it listens, it asks a storage node for its own
address, and halts if its name answers there.

Consensus must be safe even if no one notices the twin. `models/twins.pml` has four processes under three names (4.2 million states, measured).

| rule | without it |
| --- | --- |
| votes, acknowledgements and fence replies count by boot | Each twin makes a majority with one other sequencer. |
| an election by all commits only on all | The sequencer that lacks the first entry sides with the displaced twin. |
| a boot counts only if the entry that named it is committed | An election by all names the displaced twin again, which still thinks that it votes. |

I had missed the third rule, and the model found it. The second widens the moment in which one more failure stops an election by all, from
the votes to the first sync. It also made an older rule redundant within the first model's bounds: that each vote comes from the boot that gave
the pre-vote. The code keeps that rule, and the model no longer claims to need it.

A late reply could name a dead boot again, which was harmless while names didn't count. Now a learner says which boot it replaces.

## Lives
| option | why not, or why |
| --- | --- |
| an incarnation that a restore command raises | Folders that are copied back raise nothing. |
| a client remembers the tail | The restored log grows past it. |
| a client remembers the metalog's hash | Engines would have to keep every hash. |
| one ID for each term | Elections are frequent, so a bounded list would soon forget. |
| **one ID for each election by all, and the tail before it** | Chosen. Every restore causes one, and little else does. |

The tail is needed for a copy of a running cluster, where the backup lies inside a life. A later restore command only has to leave the sequencers stopped.

A client that saw nothing past the backup gets no error, and all that it holds is still true. The error is final, since a single one could go to
any thread, while another holds the stale number.

Comparing lives only on the feed wasn't enough. An engine that reaches the restored replicas, and no sequencer, would read their claims against its
old cuts. So appends and fetches carry four bytes of the life. Engines halt and don't start again by themselves: the same signs come from sequencers
that lost their disks, where following them would give released clients a shorter log.

## The rules in detail, as of 0.6.0

- halted: another process runs under this node's name, or has taken it: Make sure that only one machine starts this node. The later process halts, unless the earlier one runs at another address than the cluster has for that name. `status --check` fails for ten minutes after a process was refused.

A new process may take a name as soon as the old one or its host is gone. If the old one is only frozen, that takes ten seconds, and it halts when it wakes, unless the new one is at another address than the cluster has for that name. A cluster with only one sequencer can detect a second process under that name only when it starts.
