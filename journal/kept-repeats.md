# Repeats that only a further tag keeps

A further tag's hold can keep a record long after its home tag has dropped the ID. A repeat must then fail with `trimmed`. Testers found four ways around that: a newer condition, a batch whose front was given up, a stall, and a refused repeat that had sent erased data to other shards.
The rule is now: **if the home tag may have lost records, its further tags are asked before a conflict is reported, and before data goes to more than one of them.**

## Conflicts
The engine [already asked](chosen-ids.md#a-repeat-whose-condition-fails), but only if the condition was old. Now it asks whenever the tag's own trim point is above 1. It can't do better cheaply: after a forgetting, a tag that has lost records looks like one that never had any.

Asking about every record of a batch was weighed and dropped. A thousand questions in a row would use up the second that a conflict may wait, and turn its outcome to `unknown`. A hold keeps a tag's newest records, so a row's last record stands for the row.

## Data
With one link there is nothing to do, since its shard refuses before it writes. With several, one shard may write while another refuses. The options were:

| option | verdict |
| --- | --- |
| The engine asks before its first send, as it does for a conflict. | A duplicate, which the home can answer alone, would wait for a dead further shard. A batch has up to 31,000 links, and the engine asks one at a time. |
| A new message between the primaries. | It needs a cluster version, so the leak would last until an upgrade is finalized. It would also repeat the links' timers, ways and stalls. |
| Purge the dead links afterwards. | That needs an erasure that nobody has asked for, and the bytes reach the backup first. |
| Ask only for tags that were erased. | The replicas' index of erased tags is lost at a forgetting, which is when it is needed. |
| **A first attempt whose links have no data.** | Chosen. It uses all that an attempt has, and no new format. |

Such a link says that no erasure can cover it, and a shard then answers without writing it. A shard of 0.6.0 writes it as an empty link, which the home gives up. A stalled shard is asked to write it too, since only an entry shows that its log moves again.

It is skipped until the cluster has both erased and trimmed, and for records without data, such as a transaction's marks.

## How it meets the rest
- **Trims and holds.** No hold can begin to keep a record that is already gone, so an answer stays true until the real links arrive. They are checked again anyway.
- **Erasures.** One that comes during the questions ends the attempt, as it does any other.
- **Restores.** The count of erasures and the trim point are restored with the log.
- **Upgrades.** Only the home's release matters. Nothing waits for finalizing.
- **Quotas.** A question writes nothing, and is charged nothing.
- **Late attempts.** Their date is judged before any link is sent.
- **Slow disks.** A question needs no sync, and says nothing about a shard's patience.
- **Many engines.** Questions ride the links' own ways, so they open no connection.

## Cost
By counting, not measured: such an append sends two messages more for each link, and takes one round trip longer. The main job's records have at most one further tag.
