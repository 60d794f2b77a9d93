# Why consensus is our own, and what learners add

## The problem
The promises hold when a machine comes back with an old or an empty disk. Raft assumes that a disk never
forgets. With three nodes, A and B commit a cut while C is cut off; B is restored from a backup; B and C elect C,
and the cut is gone. No node did anything wrong by Raft's rules, and B can't know that its disk is old.

## Options
No library was built or timed for this. The verdicts on them come from the survey made for the starting design.

| option | verdict |
| --- | --- |
| Debian's libraft 0.15 | no longer maintained, and a voter that was reset can lead without committed entries |
| NuRaft, braft | not in Debian, and their threads and clocks keep them out of the simulator |
| plain Raft, and an operator who never restores a disk | breaks the promise: the model fails (`WITHOUT_LEARNERS`) |
| our own Raft, in which every boot begins as a learner | chosen: about 1,300 lines with its disk format |

The price: with three sequencers, one down and another restarted stops ordering until the first is back or replaced.

## What writing it showed
- **An election by all needs one more rule.** As first designed, all n votes were enough. But Y can vote for C,
  go on to lead a later term with X, and commit; X then boots with an old disk and answers C's delayed request. C
  has all the votes, and undoes Y's commit. We saw this on paper, and the model confirms it (`WITHOUT_PRE_VOTE_BOOTS`).
  Now a vote counts only if it comes from the boot that gave the pre-vote, so all votes follow the last boot.
- **Learners simplify the disk.** Any damage may be treated as "the log ends here", since an old disk is safe.
  There is no repair path, and votes needn't be stored.
- **Snapshots live in the log.** A separate snapshot file needs a rename, a job off the loop and free space. Two
  files that each begin with a checkpoint need none, so a full disk doesn't stop the trim that would cure it.
- **A joiner is admitted before it is a member.** Going from one sequencer to two, a majority of both can never
  commit the second's admission without it.
- **The hash chain alone didn't stop a renumbering.** It is compared only by nodes that stay up. Tried on real
  processes: stop everything, empty all the sequencers' disks, start. They founded a second metalog, storage nodes
  deleted their records to match it, and sequence number 1 was given again. Now a storage loop keeps the origin and
  a recent tail on its disk, and sequencers give no fence until storage has accepted their metalog.

## Evidence
| check | result |
| --- | --- |
| `models/check --deep` | holds in 29.8M states (3 terms, 3 entries, 2 reboots) and 26.3M with fences (3, 2, 1). Fails without each of ten rules. |
| random faults on the real code, 3 and 5 sequencers (simulated) | 12,000 seeds, no commit undone and no stale fence |
| 17 safeguards removed from the code, one at a time | the tests caught 14. One story passed for the wrong reason and two were missing. Now each of the 17 is caught. |

The model has three nodes, one lost disk and no change of members. Those are covered only by the simulator.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Learners
A node can't tell that its disk is old. So after every boot a sequencer is a *learner*: it takes entries, but
its votes, acknowledgements and fence replies count toward no majority, and it publishes nothing. It becomes a voter once it holds a committed
entry that names its boot.

| way | when | the entry |
| --- | --- | --- |
| admission | a majority of the sequencers are voters | They commit it without the learner. The learner names the boot that it replaces, so a late message from a dead boot displaces no one. |
| election by all | too few are voters, as after a power cut | The winner's first, which names every boot that voted. It is committed when all of them have synced it. |

An election by all needs every sequencer, and each vote must come from the boot that gave the pre-vote. An empty
disk is enough to take part. So with three sequencers, one down and another restarted stops ordering until the
first is back, or an empty node with its name is started. Five sequencers tolerate that.

### Two processes under one name
A boot that was displaced may not know it. So a candidate or a leader counts a voter only if, in its own log, a committed entry
names that boot and no later entry names another. A voter that sees another boot committed in its place halts.

### Fences
Every sequencer answers a fence request at once with its term and standing. A leader adds its commit index and
the boots that count, once it has committed in its own term and some shard has had an epoch. The asker needs
that reply, and a majority of those boots as voters with no higher term.

### Snapshots
A sequencer that lacks entries that the leader has dropped gets the state, in pieces. The state keeps each shard's newest
256 to 512 epochs that ordered something, at 12 bytes each. Shards do without the older ones.

### Beyond the limits
| what happened | what follows |
| --- | --- |
| a sequencer meets a committed entry that differs from its own | it halts, and says so. A leader that can do without the learner that has it goes on, and the learner halts. |
| its files are of another cluster or format version | it halts, and leaves them alone |
| a write or sync fails | it reboots, as a learner |
| its disk is full | nothing: its files are written beforehand and reused |
| every sequencer's disk is empty | they found a second metalog. Storage nodes refuse it, so no shard begins and no fence is given. Putting the old disks back ends the outage. |

### Members
Commands are idempotent, and are repeated until they say that they are done. A new sequencer catches up and is
admitted before it joins, so one that never starts can't raise the majority. A leader that is to be removed passes
the lead on first. A drain is refused if it would leave a shard with fewer replicas.

A node is *safe to stop* if a majority of voters, or f+1 healthy replicas of each of its shards, would be left.
