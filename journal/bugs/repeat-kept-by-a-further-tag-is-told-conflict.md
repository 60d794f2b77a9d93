# A repeat that a further tag kept was told `conflict`

**Found by.** A model acting as a tester.

**How it showed.** Seats were booked with `if_last=0`, each with a held customer as a further tag. After a trim and the window, a repeat got `conflict` if the customer was on another shard, and `trimmed` if it was on the same.

**Cause.** Other shards [look for a repeat](held-further-tag-gets-a-record-twice.md) when they get its link, and an append whose condition fails sent none.

**Fix.** An earlier record of the same call would follow right after `if_last`. If the home tag may have lost such a record and its ID, the primary sends the links before it answers `conflict`, and then gives them up.
That needs cluster version 2, and no new message.

**Cost.** Such a conflict writes its links, takes one more cut, and waits for the further tags' shards as a success would. After a forgetting, that includes each conflict of `if_last=0` with a further tag on another shard.

**Test.** `Releases.AloneLetARepeatThatAFurtherTagsHoldKeepsMeetItsCondition`, `Releases.AConflictNeedsNoLinkIfItsTagHasLostNothingSinceItsCondition`, and the case of this name.
