# `get_many` showed an erasure that was later than its snapshot

**Found by.** A model acting as a tester.

**How it showed.** A transaction set two keys from 49 to 50, and the second was then erased. A reader whose engine stalled got 49 and `initial`.

**Cause.** If the value at the snapshot was gone, and the tag's latest record too, the key counted as empty, whenever that had happened.

**Fix.** If the loss reaches past the snapshot, the read begins again with a newer one. A trim has no number of its own, so a key also counts as lost only if it already was in the pass before.

**Cost.** A read of several keys takes two passes if one of them is erased or deleted.

**Test.** `ObjectLosses.AReadOfSeveralKeysSeesNoLaterErasure`.
