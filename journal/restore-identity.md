# Each restore draws a new identity

## The problem
A restore derived its incarnation from the backup and the configuration alone, so that hosts needn't talk to each other. Two situations then left the same bytes on a disk, and needed opposite treatment:

- A host is restored late, after the others have started. It must catch up with them.
- The same backup is restored a second time, to take back a new mistake, and some hosts are left out. It must not catch up with them.

Four cases on real processes failed for that reason. In two, a second restore was undone in silence, and the next backup would have dropped the records that it was meant to bring back.

## Options
| option | result |
| --- | --- |
| Guess: a sequencer whose log ends with a restore takes any later incarnation for another history. | Released in 0.3.0. It didn't cover storage nodes, and it halted a sequencer that was restored late. |
| Write two checkpoints after the first election, so that damage can't take a log back to the restore. | Released with the guess, which needed it. A kill between the two, and one flipped bit, still stopped the cluster. |
| A restore's ID in `cluster.toml`. | Rejected on paper. An operator who forgets to change it repeats the bug in silence. |
| A new cluster ID, as in etcd. | Impossible, since that ID seeds the hash of tags. |
| The first host draws an ID, and the others are given it with `--join`. | Chosen. A forgotten flag fails loudly: no sequencer leads, and `status` names the IDs. |

The ID is the incarnation itself, so no format changed. Its low half has 30 random bits, and is the half that messages between storage loops carry. Its high half is a hash of those bits, the backup and the plan of members.
So `--join` refuses a mistyped ID, another backup and another file before it writes anything. Before, such a host was found only when the cluster failed to start.

The guess and the two checkpoints were deleted. The four cases pass, with `--join` where they finish a restore later.

## What it costs
A runbook needs the flag. The ID is printed before the copying begins, so the hosts can still be restored at the same time.

An operator who passes the first restore's ID to a second gets what that means: old disks of the first, which catch up with any that were left out.
