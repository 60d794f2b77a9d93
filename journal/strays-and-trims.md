# Refusals that stay true through a trim

[Dates](dating-appends.md) have since replaced this rule, and closed the first exception at the end.

## The problem
An engine sends an append again after a timeout or a failover. One copy could be refused with `conflict` or `id_reused`,
and the client told `not_applied`, while another was still in the network. Once a trim had removed the record behind the
refusal, that copy was taken. The reverse happened too: a copy made a record, a trim removed it, and the next copy got a
conflict. The simulator had met such runs early on, and we had answered by weakening the promise and the checker.

## Options
All but the last were rejected on paper.

| option | verdict |
| --- | --- |
| any refusal after a second copy is `unknown` | True, but every failover would put conditional appends in doubt, in clusters that never trim. |
| a copy carries the tail at its start, and is refused below the trim point | It misses the common case: the record behind the refusal is older than the call, so a trim can take it without reaching that tail. |
| the primary remembers what it refused | The memory needs a bound, and must survive a failover. |
| a copy names a trim, and only that trim will do | Safe, but an append that takes longer than the gap between trims never gets in. Retention by size may trim ten times a second. |
| the same, but after one miss its copies heed no trim, and a refusal then counts the copies | chosen |

## Why it holds
Between two trims a taken ID stays taken and a tag's last record only rises. So a refusal of one copy holds for every copy
that is ruled on under the same trim, and no other is ruled on. Where that argument ends, the engine says `unknown`,
unless it sent only one live copy. A client that retries through another engine does so after `not_applied`, which leaves
nothing behind, or after `unknown`, which it then reports whatever the later attempts say.

It costs 8 bytes in each append, and one more round for those in flight at a trim. The checker no longer excuses any
record of a refused call, nor a hole in the numbering for one.

With the primary's check taken out, the stricter checker fails seed 142, and with the engine's, seed 312 (simulated).

## What stays open
| exception | closing it would take |
| --- | --- |
| an acknowledged call makes a second record after its first is trimmed | keeping IDs for ever, or failing the call, which its client would then retry to the same effect |
| an append misses a trim that its engine hasn't applied | a fence before each append, or a trim that waits for every shard. The answers are true of the log just before the trim. |
| a read below a tag's marker is `trimmed` though its range was empty | keeping the numbers of trimmed records |
