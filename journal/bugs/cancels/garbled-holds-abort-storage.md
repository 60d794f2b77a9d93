# Two garbled messages aborted storage nodes

**Found by.** the simulator, with garbled messages (seeds 78020914 and 78029713).

**How it showed.** A primary ended in a failed `CHECK`. No client or ordinary fault was found that does this: a sound peer sends neither message.

**Cause.** A page of a held file could claim to lack IDs beyond the trim point. And a batch could have a hold whose tag lacks the hold's record, which a later release asserted.

**Fix.** The page is dropped and asked for again. The hold is ordered by then, so the node halts and says why, as it does when it lists such a hold.

**Cost.** None.

**Test.** `FaultyPeer.AHeldFileThatClaimsToLackTheIdsOfKeptRecordsIsAskedForAgain` and `FaultyPeer.AHoldOnAnotherTagsRecordHaltsThePrimaryThatReleasesIt`.
