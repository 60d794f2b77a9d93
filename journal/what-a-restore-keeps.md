# What a restore keeps, and leaving the first cluster version

Ten open bugs concerned restores, forgetting and old data. Four rules ended five of them and two later ones. The other five are refusals that no server can avoid.

## Nothing is served at version 1
At version 1 a cut-off engine gave erased data, and a restore lowered a lock's fence from 41 to 2. Both had fixes that version 1 could not write.

| option | verdict |
| --- | --- |
| Refuse each request in the engine while the version is 1. | The prototype did that. A request that came before the engine had any metalog was already waiting, and would have been served. Old data would also have opened with errors. |
| Let no fence pass, and make every request wait for one. | Chosen. It is one condition in the feed, and covers relays and backups too. A call just waits for the second in which the leader raises the version. |
| Wait for every node, as `upgrade finalize` does. | Built first. One damaged anchor or segment then stopped the cluster for good: that loop is heard only once its peers serve, and they waited for it. |
| Wait for the file's engines, and for no member that is down. | Chosen. A member of 0.4.0 halts when it comes back, but such an engine might give erased data while it is cut off. |

A restore adds the upgrade to its own entries, so it waits for no node, and always pauses the file's functions. About 50 gates and their tests went.
The stories that needed a cluster to *write* at version 1 can't be told any more. The archives of 0.4.0, and the cases that take its program, check the readers.

## Erasures add up
Only sequencers had the list of erasures, and the hosts of a restore competed: each wrote as many uncommitted entries as its list weighed, and the longest log won. Old copies of the sequencers' folders, or a deposed leader's long list, then brought erased data back.

Now storage folders keep the list too, and every new folder carries its host's findings to the leader. [The protocol](../docs/protocol/backup.md#what-a-restore-must-not-undo) has the steps.

- The first prototype put carried erasures into the eraser's usual line, and deadlocked: that line waits for a replica's report, and the replicas waited for the erasures.
- The prototype kept the longest log for sequencers. That orders only one thing, and there are now two. So sequencers carry too, and the weights went.
- A sequencer can't hold back as a storage loop does, since the leader needs its acknowledgements. So the leader waits for each sequencer's word. Any later leader can tell that it must too, because no shard has a primary yet.
- At first one storage loop was enough. A random run with power cuts during the start failed at its sixth seed: a host without old folders came first, and served the erased data until the others had spoken. So the leader waits for f+1 storage nodes. Waiting for all would let one dead host stop a restore.
- The way back from a finalized upgrade was to restore with the new release and start the old one, which would ignore the carried file without a word. Keeping the weights beside the new rule would have served that, at the price of two rules. The folder's label refuses the old release instead, until the new one has run once.
- The prototype let a failure to save the list block the anchor, and so every purge on a full disk. Now the purge goes on, and a restore sees from the count of purged erasures that the list is stale.

**Refused.** A second reader restored an older backup, erased a tag, and restored a newer backup of the first history. The data came back, with a warning. The erasure covers records that both histories have, but its boundary is a place in the other history's logs.
Limiting it to the cut would destroy the tag's later records, and an empty boundary would hide the data only until the list drops the erasure. To carry it, a restore would have to find the boundary anew: in the backup's pieces, or by asking the primary before any read is served.
Neither is built, so the restore refuses. It can't tell whether the tag has a record that both histories share, so it refuses some harmless restores too.

## Fences
A leader whose clock was an hour ahead raised the fences by an hour. A restore of an earlier backup then went by the right time, and lowered them.

| option | verdict |
| --- | --- |
| Carry the highest fence of the old folders. | Chosen. It needs no clock. A storage folder knows the tail only to a second, so it adds two seconds' worth. |
| Add a fixed leap at each restore. | Two restores of one backup on new hosts would give the same fences. |
| Add the time since the last record at each election by all. | The log's time stands still while the cluster is down, so each restart in a row would add the whole outage again. |
| Add the time since the backup, in the restore alone. | Chosen too, for new hosts. Fences that were ahead in the backup stay as far ahead. |
| Raise the fences by a majority's clocks. | Not built. The votes carry no clocks, and the offset must be ordered before the first fence passes. |

On new hosts, no rule can allow for a clock that was ahead *after* the backup. Such a restore sees only the backup B and the time T, and so begins at some fence F(B, T).
In one run the cluster is lost, and B is restored at T. In another, B is restored at once on hosts whose clocks already say T. They give F(B, T) and higher fences, and are lost too. Then B is restored at the true T.
The last restore sees the same in both runs, and the second needs a higher fence.

| a bound for plain restarts alone | why it fails |
| --- | --- |
| A restart ignores the clock. | It can't tell that it isn't a return of copied folders, across which fences must rise. |
| A restore leaps past all that any clock can give. | The first restore uses up the range of a double. |
| A restore leaps by a month, which covers most wrong clocks. | It lowers fences with right clocks: restore B, back that up and restore it, and then restore B on new hosts. |

So the operator supplies what is missing. `--fences-above` takes the highest fence that the guarded resources have seen, and it is carried like an old folder's. The command names it when no folder shows the fences.

Reading the lock showed a race that the prototype had too. A restored leader gave fences at once, so an engine could read a lock, and compute its next fence, before it had applied what was carried. A restored log now counts as in use only once a shard has a primary.

## Restarts
A checkpoint of 0.4.0 looks like one that no restore has touched, so a missing `restored` proved nothing. A restart now needs force for every round that began within the backup, and for every checkpoint and child that lacks `whole`.
The SDKs write that mark only in a cluster that has been restored. An earlier one would be useless: a later restore either has that record in its backup, or loses it.

## Five refusals
| refusal | why no server can do better |
| --- | --- |
| The last host of three gives no data. | It hears the same whether the others are dead, or have acknowledged an erasure. Otherwise an erasure must wait for every host, or safety rests on a lease. |
| A reader behind a forgetting gets a needless `trimmed`. | An exact answer for n forgotten tags must tell 2^n histories apart, and so keep a bit for each for ever. |
| A forgetting spares a tag that was released after its trim. | A stray attempt and a new call have the same tag, ID and date, and only a trim raises the date. [Its note](bugs/lifetime/forgetting-misses-a-released-tag.md) has the trials. |
| A forged twin keeps a tag out of an old cluster. | A marker has a key and no text, so any new key must give a tag its twin's past, or hide its own. |
| Damage to the newest block of every replica stops a shard. | The lost record's tag and ID are unknown, so any read might hide it, and any append might repeat it. |

The command now lists the spared tags with the walk behind `metalog held`. A held file used to drop a tag's name when its hold ended, so it keeps that of a tag which a forgetting may spare.

## Where these rules meet other features
| feature | what happens |
| --- | --- |
| trims, holds | Carried erasures are limited to the backup's records, and keep what they spared. |
| erasures | They go in parts of one entry's weight. The list on storage is as short as the metalog's, and the command notices a gap. |
| a second restore | It reads the carried file of a restore that was never started. |
| a host that joins late | It passes on what it knows while the others serve. Its own loops serve only afterwards. |
| upgrades | 0.5.0 never reads the list, and a stale one only adds fewer erasures. Spared tags are listed from version 3 on. |
| quotas | The leader ignores reports of use at version 1, and engines repeat them. |
| late attempts | A carried message names its restore, and changes nothing under another. |

## The rules in detail, as of 0.6.0

Erasures and locks' fences outlast a restore. The sequencers' folders have both in the metalog. Each storage loop saves them in its `erasures` file, just before its anchor, so a purge comes only after that. If the disk has no room for the file, the purge goes on without it.

1. Each host reads a continuous backup's pages and newest points, and all its old folders, with those that earlier restores have set aside. From each that continues the backup's history it takes the later erasures, and limits them to the backup's records. It also takes the highest fence of any history, and at least what the backup's own can have reached in the time since.
   If a folder's history left the backup's at a restore, and lists a further erasure that may cover records of both, the host refuses.
2. Hosts may find different things, so these aren't part of the snapshot or the ID. Each new folder gets them as a `carried` file. An erasure spares a held copy by its content, so the restore itself erases any earlier record that has the same.
3. Each loop sends what it carries to the leader, until it sees that in the metalog. It then deletes the file.
4. A storage loop reports only after that. The leader registers none before f+1 storage nodes have reported, and every sequencer has said that it carries nothing more. No fence passes until a shard has a primary.

Erasures only add up, and those that a deposed leader never committed had an unknown outcome, so the union of all lists is safe. Erased data comes back only if no sequencer's host knew of the erasure, nor the hosts of the first f+1 storage nodes to start.
A release that knows no such file would ignore it. So the folder's label has the third cluster version until the file is gone.

- **Workflows** go on from their restored histories. Start a lost one again with the same ID and `key`, so that its steps have the same keys. Check by hand those that were cancelled or failed after the backup, since their undos are forgotten. One that was unfinished at the backup [ends as failed if it is cancelled](../docs/cancelling.md#after-a-restore), since it may have made steps that it can't undo.
- **Erasures** that came after the backup stay in force. A continuous backup and every node's folder list them, and the restored cluster serves only once it has those that the backup and its hosts' old folders know of. So a record that was replaced and erased since the backup is gone along with its replacement. The command tells you if it may have missed some, as for a single backup on new hosts, or after more than about 16,000 erasures. Then erase those tags again.
  Erasures that followed the restore of an older backup can't be applied to a newer one from before that restore, so the command refuses it. If you need that backup, restore it into empty folders, with `--despite-erasures` for a point, and erase every tag again that was erased since either backup, before any client connects.
- **Locks' fences** go on above the lost ones. On new hosts they go by the clock, so add `--fences-above` [if a clock may have been ahead](../docs/limits.md#restores).
- **No function is called** until you run `metalog functions resume`, whether it is registered or in the file. So you can first cancel the workflows that must not go on, and a restored copy doesn't call production. Registering doesn't end that, though a new prefix that no paused function covers is served at once.
- **An engine or a relay** that kept running halts. Start it again.
- **A host that was left out** never serves together with the restored ones, and `status` says so. Restore it with `--join` and the ID that `status` shows. If that backup is gone, move its folders aside, and it refills.

Nothing is served at version 1, so only its readers are left. No barrier passes, storage leaves its disk alone, and the leader only changes members until every engine of the file, and every other node that it hears, supports version 2. It then raises the version by itself, and so does a restore.
The version is in the metalog: roles have it as `State::version()`, and clients of the log get it from a status.
