# The wait for a purge could fail for good

**Found by.** a model auditing the project's notes.

**How it showed.** An HTTP caller repeated its erasure to ask about the purge. Once 16,384 later ones had pushed it off the list, and a later record of the tag was trimmed, every poll got 503 with `retry`. Without that trim, `purged` went back to false, and the poll began another purge of every log.

**Cause.** Nothing remembered an erasure that had left the list, so a repeat was a new and very late call.

**Fix.** The replicas of the tag's shard index each erasure's `upto` when they begin to purge it, in a space of its own that no tag can reach. The purge's checkpoint makes that durable before the metalog can drop the erasure.
The primary looks there first, and the leader answers a repeat without ordering it. A call that really is too old is refused as `conflict`, without `retry`, and says that a new `upto` erases the later records too.

**Cost.** A marker in the index for each erased tag, until it is forgotten. At first [a rebuilt replica lacked them](repeated-erasure-is-too-old.md).

**Tried in vain.** Looking for the erased mark on the tag's own record fails once that record is trimmed, which is the very case.

**Test.** `OldErasure.IsStillToldAsPurgedAfterALaterRecordWasTrimmed` and `OldErasure.IsNotOrderedAgainByARepeatButByALaterCall`.
