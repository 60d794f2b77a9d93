# Salvaging the metalog behind damage

## The problem
A sequencer's recovery stopped at the first bad chunk, and treated the result as an old disk. That is safe for a minority. With one flipped bit on each sequencer, they elected a leader
on the longest sound prefix, and each boot's first checkpoint went over the other file. After two starts the sound entries behind the bits were gone, though every entry had had two good copies.
Storage halted, and only a backup helped. A case that flips the bits back after two starts showed it.

## Options
None of the first three was built. They were rejected by reasoning.

| option | why not |
| --- | --- |
| Treat damage like a failed read: no vote and no write. | Four writes may be in flight, so after a power cut a sound chunk can follow a torn one. One such sequencer would block the election by all. |
| Keep the damaged file aside until storage accepts the metalog. | By then the sequencers have committed a new incarnation with a higher term on the short log. No rule can prefer the file that was kept, so only an operator could use it. It also needs free space at a boot. |
| Ask for storage's consent after any damage. | Anchors lag by a second, so the last second would still be lost. And a torn write together with one dead storage node would stop the cluster. |
| **Read the chunks behind the damage.** | Chosen. |

## The rule
Every chunk records the commit index, and a sound chunk's statement is true wherever it lies. So the highest one is a lower bound on any legitimate log. A sequencer writes nothing while its log is shorter, and votes for no shorter log.
That has no false alarms: within the promises, some candidate has every committed entry.

The chunks' entries ride on the refusal of a pre-vote, if they continue the candidate's hash chain. The candidate's log is then one that some leader had, as if a message had come late, so Raft's argument is unchanged.
It counts its own vote only once those entries are durable, since those who vote for it go on to overwrite theirs.

## Damage in the last chunks
The guess was that this loses entries which still have a copy. It didn't: of the last two chunks on three sequencers, all 49 patterns that leave one copy of each were mended (simulated).
But reading found two other ways in which a sound chunk was ignored and then overwritten, and a story showed each.

| what hid the chunk | why | now |
| --- | --- | --- |
| A deposed leader's replaced entries | The salvage went by index alone. That log was long enough, so it won, and salvaged entries in its places were dropped. | The term counts too. A salvaged entry at or below the commit index proves that its term or a later one has committed. A learner lets such entries replace those of an earlier term. |
| A bad sector behind a chunk with a bad magic number | That chunk looked like the end, and reading stopped at the sector. | Every block that can be read is searched. |

If no copy of the last entries is left, no sound chunk says that they were committed. Storage loops then halt, if they kept running or had a second to save their anchors.
If all lost power sooner, the cluster goes on, and only clients' marks tell (simulated, in `LastChunksLostEverywhere`). Three ways to close that second were rejected by reasoning.

| option | why not |
| --- | --- |
| Sync the anchor, or a chunk with the commit index, before each acknowledgement. | Every append would wait for another sync, and that chunk could be damaged too. |
| Take a bad chunk of one sector for damage, since sectors don't tear. | It may never have been committed, so the sequencers would have to count such chunks together. A zeroed block would still pass. |
| Keep the bad bytes aside. | Nothing can use them, and the cluster would go on all the same. |

## Entries that continue only a loser's log
Salvaged entries were offered only to a candidate whose log they continued. A story with five sequencers and two deposed leaders lost two committed entries that way (simulated): one sequencer had the first in its log,
another had the second behind damage, and a third won with a stranded entry of a term between theirs.

Refusing every candidate whose last term is below a salvaged entry's would block the election for ever after a torn write. Waiting until all have stood as candidates races with what they give each other.
So a granted pre-vote now carries the sender's newest entries, from its log and its salvage. Once all have granted, the candidate looks among them for a chain from its own log to a later term, takes it, and stands again.
That waits for nothing, and an election by voters ignores it.

## What is left
- That last second, which [witnesses](witnesses.md) have since closed.
- Failed reads at different places didn't mend each other. [Now they mostly do](bugs/ordering/bad-sectors-on-every-sequencer.md).

`tests/sequencer/damage_test.cc` has the stories.
