# Quotas are counted by engines, summed by the leader, and applied by primaries

## The problem
[Fair shares](admission.md) divide what is busy, and do nothing about what fills up. In `one-tenant-fills-the-disks`, one tenant appended until every shard refused everyone.

## The choices
Only the chosen column was built, so the rest is reasoning.

| question | chosen | not chosen |
| --- | --- | --- |
| Who knows a record's tenant? | Only the engine that appends it. The leader files the reported bytes under the tail of that moment, and a trim drops them. | The log. That is exact, but costs every record a field and every format a version. |
| What about held records? | The leader walks the lists of held tags, and counts what lies below the trim point by prefix. One entry drops the trimmed bytes and sets the held ones. | Dropping trimmed bytes at once: a tenant that holds everything would get its whole quota again at each trim, until the next walk. A separate limit on held bytes: two numbers to choose, and a record counts twice. |
| Who refuses? | The primary, told by one byte of the request. | The engine. It would refuse the repeat of an append that had landed, so its caller could never learn the outcome. It also can't tell a workflow's step from a plain record. |
| How do workflows end? | A reserve of a quarter, only for held tags, tags with an `input`, and children's starts. | Letting only the releasing append pass, since a workflow needs its remaining steps first. No bound, since any program can hold a tag. |
| How is a rate divided? | Each engine loop has the whole rate until the tenant owes half a second of it at the leader. Then they get shares by demand, which shrink as the debt grows. | Fixed shares by demand: a tenant far below its quota would be refused whenever its load moved to another engine. Shares in the metalog: an entry for every change of load. |
| Which error? | `overloaded` and `disk_full`, with the quota in the message. | A new code, which older clients wouldn't know. |

A tenant without a quota costs one test of a pointer for each request, and two more for an append. A cluster without any sends no reports and writes no entries.

## Limits
- An engine that dies loses the count of its unanswered appends, and of [a small slack](bugs/quotas/engines-crash-loses-a-quotas-count.md).
- Bytes that are reported only after their trim start a walk of their own. Without that, a full tenant stayed refused by an empty log, where no trim could follow. If the log has grown meanwhile, they count until the next trim.
- A shard that is down counts with [all that it may hold](bugs/lifetime/dead-shard-keeps-a-trim-from-freeing-quota.md).
- A workflow whose steps need more than the reserve waits for an operator, since even its cancellation is an append.

## The rules in detail, as of 0.6.0

- A full tenant can still read, release tags and repeat earlier appends. Its workflows and other held tags may go on until it is a quarter over its limit.
- That reserve is for finishing work, such as takes, steps and cancels. New jobs get none of it, and signals only half.
- A tenant can overshoot by what it appends through other engines in half a second.
- An engine's crash hides its unanswered appends from the count, and up to 64 KiB of answered ones for each loop. Past that, an answer waits for its count, which takes a few milliseconds.
- While a shard is down, it may be holding any record from before that. So trims give those bytes back only on its return, unless they were known to be held elsewhere.

In a cluster with tokens, a storage loop keeps its last room from the tenant that fills it. That is 1/32 of its room. On a small disk it is up to 64 MiB, and at most an eighth.
A tenant gets `disk_full` once its part of that room is larger than what is still free, until some has been freed. The loop [counts as full](../docs/monitoring.md#full-disks) then, or once half of that room is used, but it still takes the other tenants' records.

That only gives you time to trim. Each further tenant that grows takes a quarter to a half of what is left, and so does the same one after the node restarts.

Each engine loop counts the calls and the appended bytes of the tenants that have a [quota](../docs/quotas.md), and reports them to the leading sequencer. The answer says how much of the rate the loop may use.
It comes once the report's bytes are committed. The metalog also keeps each loop's last report number, so a new leader knows a repeat.
The primary refuses a full tenant's appends only after it has checked their request IDs, so a repeat still gets its answer.
