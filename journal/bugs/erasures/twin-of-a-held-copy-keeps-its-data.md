# An erased record kept its data beside a later one with the same content

**Found by:** A model, by reasoning on from [the first such find](../backups/restore-keeps-an-erased-twin.md). Stories then showed all three ways.

**How it showed:** A record was trimmed, and its ID was used again with the same data. The later record was held and copied forward, and an erasure's `upto` left it. The first one's data then stayed on disk after `erase --wait`, and reads of it timed out:

1. after a forced promotion to before its trim,
2. on a restore's hosts that learned of the erasure from another host,
3. before finalizing, on a shard where a further tag held it and had yet to copy it forward.

**Cause:** A held copy has lost its place in the log, so the erasure names it by its content. That name fits both records.

**Fix:** One rule: an erasure never lists a name that a readable record of its range could have too.

- The later record was appended only after the first had left every tag that both have. So a log that has the later one can show the first only under a tag that the later one lacks. The list therefore has each record's further tags.
- A log that lacks the later one needn't spare it. The list has the numbers, and `limited_to`, which every restore and promotion passes, drops those past the cut. No host reads its data for that, so it doesn't matter which one knew.
- Before finalizing, the list can have neither. The primary then spares a copy only if the tag has lost no record, since all that it keeps have different IDs. Otherwise it refuses, and erases nothing.

| option | verdict |
| --- | --- |
| The purge finds numbers. | Every other way into a loop's files would have to as well: pulls, repairs and the bucket's sweep. |
| A held copy keeps its place. | Copies from before finalizing would still lack it. |
| Always refuse if the tag has lost a record. | It is the shortest, but ends a documented use for good: erasing what lies below a checkpoint. |
| A field of its own in `Erasure`. | Five formats embed that struct, and three of them are released. |

**Where it meets other features:** Trims and holds are the argument above. A second restore limits the list again. A late attempt gets the same list or a refusal. Quotas play no part.
A backup from before finalizing must stay open to 0.5.0. So the details lie in front of the digests, in words that are lower than any of those, and its search by halving still finds every digest. Until now such a restore ordered digests that 0.5.0 doesn't know, whose purge would then have erased the spared records (reasoned).

**Tried first:** Such a restore stripped the details, and I argued that no list could serve both releases. A model that checked the argument refuted it. A twin then still stayed on hosts that lacked the erasure. Raising the version there would have closed the way back, and a refusal would have blocked a disaster's only restore.

**Cost:** A list with a held copy is four times as long, at most 524 kB, and weighs that much more toward the 100,000 that may wait. Other lists are unchanged.

**What can't be fixed:** What 0.5.0 does itself. Its lists have a hash and no number, and the metalog drops them after the purge, so no later release can tell that one spared too much. Its purge also ignores the details, if a host goes back to it before a restore's purge has ended.
A restore's host that carries such a list still erases the twin by its number. The way out elsewhere is to erase the whole tag, which spares nothing.
An unreadable twin's bytes may also lie in a trimmed segment until that is freed. They equal those of the record that the caller chose to keep.

**Test:** `tests/backup/twins_test.cc`. The stories of the three ways fail without the fix. `TwinThatTheLastReleaseSpared.GoesWithTheWholeTag` tests the way out.
