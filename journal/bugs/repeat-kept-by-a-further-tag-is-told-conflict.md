# A repeat that a further tag kept was told `conflict`

**Found by.** A model acting as a tester.

**How it showed.** Seats were booked with `if_last=0`, each with a held customer as a further tag. After a trim and the window, a repeat got `conflict` if the customer was on another shard, and `trimmed` if it was on the same.

**Cause.** Other shards [look for a repeat](held-further-tag-gets-a-record-twice.md) when they get its link, and an append whose condition fails sent none.

**Fix.** An earlier record of the same call would follow right after `if_last`. If the home tag may have lost such a record and its ID, the primary first sends links that only ask, and that are never written.
That needs cluster version 2, and no new message.

A first version wrote those links and gave them up. That [escaped quotas](conflicts-escape-the-stored-quota.md) and [stored erased data again](conflict-writes-erased-data-to-the-disks.md).

**Cost.** Such a conflict takes one more round trip, and needs the primaries of the further tags. After a forgetting, that includes each conflict of `if_last=0` with a further tag on another shard.

**Test.** `Releases.AloneLetARepeatThatAFurtherTagsHoldKeepsMeetItsCondition`, `Releases.AConflictNeedsNoLinkIfItsTagHasLostNothingSinceItsCondition`, and the case of this name.
