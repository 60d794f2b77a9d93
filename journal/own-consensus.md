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
