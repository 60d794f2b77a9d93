# A second restore ignored an erasure that came right after the first

**Found by:** A model that fixed [the same for later erasures](second-restore-ignores-an-erasure-of-a-tag-that-was-erased-before.md). It was first written down as a limit.

**How it showed:** A tag was erased, and got a new record. After a restore to before both, it was erased again before any record was appended, as the manual advises. A second restore, to the abandoned point with the new record, made that readable.

**Cause:** The carried erasure already covered the tail, so the leader answered the call and listed nothing.

**Fix:** While no record has followed a restore, the leader lists such a call as a [stump](second-restore-drops-a-tags-second-erasure.md) of endless reach. Its boundary is a thousand epochs back, which is among those that the restore left empty. If the earlier erasure is no longer listed, the primary gives an ordinary boundary. A later restore knows that one by its epoch, which is past the point's.

**Still open:** A call reads the tail first. If the first new record overtakes it, nothing is listed (`second-restore-ignores-an-overtaken-erasure`). And an ordinary boundary isn't recognized if the point's own history has skipped as many epochs in another restore.

| option, all on paper | verdict |
| --- | --- |
| List the stump whatever the tail is | The leader doesn't know the restore's epoch. After a thousand failovers, the boundary would cover newer records. |
| Always ask the primary again | Once newer records are trimmed, a repeat of a finished erasure would fail. |
| Append a record after each restore | It would close the race. But the restored tail would no longer be the point's, and a record needs a tag that is nobody's. |

**Cost:** One more listed erasure for each such tag and failover. A second restore refuses in more cases, as it already did once a record had been appended.

**Test:** `LaterErasuresOfAnErasedTag.AreStrandedThoughNoRecordHasFollowedTheRestore`, `LaterErasuresPastTheList.AreListedAgainThoughNoRecordHasFollowedTheRestore`, and the case of this name.
