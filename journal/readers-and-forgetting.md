# Readers and forgetting

## The problem
Whether a reader heard that its tag had been forgotten depended on which message it sent, on its client's release, and on a timer of 30 s.
Each of five reported bugs had added a condition in three clients, the engine or the shard. A plain `read(tag, after=saved)` still [skipped records in silence](bugs/lifetime/old-follower-begins-past-forgotten-records.md).

## The rule
A reader has a position if it gives `after`, or goes backward from `upto`. If a forgetting has passed that position, the read fails with `trimmed`, unless the tag has a marker or was already held.
Either shows that the tag lost nothing, because a forgetting takes all of a tag and spares a held one. A read from 0 gives the tag as it is now.

The engine decides this from the request alone, so it holds for every client. The clients' own checks of later pages, and the shard's search for void markers, are gone.
`Follow` remains for one case: a follower that found the log empty has the position 0. The dispatchers' own tags are exempt. So were reads by request ID, [which was a bug](bugs/state/forgotten-key-applies-a-repeat-again.md).

## What it costs
An unused tag and a forgotten one [leave the same state](bugs/lifetime/old-forgetting-stops-a-reader.md), so a reader of either is stopped. Before, that began 30 s after the forgetting.
But a forgetting now lags its trim by `retention.ids`, and a waiting read's position moves with the tail. So a follower that keeps up is never stopped.
One that restarts from its last record's number may be, so the SDKs give a follower's pages, whose `next` is recent even for a quiet tag.

## A hold that the rule didn't see
At 5a143e87, the seeds 72006505 and 72002424 failed with "trimmed_before lies past the tag's floor". The checker was right.
Reads use a cheap lookup that gives no hold for a tag with no record below the trim point, since such a hold changed no answer before this rule.
So a reader was stopped though the hold reached back to its position, or was given the log's trim point in place of the tag's floor. It skipped no kept record, because the tag had none in between.
A read from below the forgetting point now looks up the whole hold. Both seeds pass with that change alone, and the story is `Followers.AHoldCountsBeforeAnyTrimHasReachedItsRecords`.

## Other options
All were judged on paper.

| option | why not |
| --- | --- |
| Use void markers for as long as they happen to be there. | Two replicas would answer one read differently, and a program that worked in tests would fail in production. |
| A `position` attribute or a callback on `follow`. | The iterator blocks while its tag is quiet, which is when the position is wanted. Pages also let a consumer save records and position in one transaction. |
| Exempt a page that has records and an `upto`. | It is safe only if the position came from the same snapshot, which the shard can't know. |

Both checkers now report a page that leaves out a forgotten record past its `after`.

## The rules in detail, as of 0.6.0

A primary judges `if_last` before the append's cut, and a forgetting between the two would make the condition false. So the leader first announces each forgetting in the metalog.

1. A primary that knows of the announcement holds back the conditions on tags that will be forgotten. It tells the leader once those that it had already admitted are ordered.
2. After a second, the leader ends the epochs of the shards that haven't told it so, which drops their pending entries. It then announces no other forgetting for 10 s.
3. The leader orders the forgetting, and the conditions that were held back get their conflicts.

With a window of zero, the trim waits for its forgetting, so that readers see both at once. A new leader announces a forgetting again.

Remembering every trimmed tag takes a little disk for each, and twice that for a workflow, for ever. `trim --before N --forget`, or the setting `retention.forget_age`, makes the tags whose records were all below `N` look as if they had never been used.
The trim is immediate, but the forgetting comes `retention.ids` later, and `--wait` waits for it. After 4,096 forgettings within the span of the kept log, each further one also waits until the log has grown by 1/4,096.
A tag that was released after the trim had passed its records is forgotten only by a higher `N`. `--wait` names such tags, and a forgetting through an SDK or HTTP doesn't.
