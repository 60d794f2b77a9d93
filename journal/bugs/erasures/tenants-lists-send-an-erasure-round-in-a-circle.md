# Lists of restarts sent an erasure round in a circle

**Found by:** A model acting as tester, on the real programs.

**How it showed:** A tenant's lists made each of two tags the other's copy. Each erasure was refused until the other was done.

**Cause:** A list was believed whatever its age. IDs that are used again can form a real circle too, so disbelieving one would be wrong.

**Fix:** If the copy's own list has a record that is no younger than the one that names it, the erasure goes ahead, and the search after it reports the copy. Every circle of lists has such a record, and a real chain has one only if `upgrade finalize` listed it out of order. Following the copies would have needed a bound, which a longer circle escapes.

**Cost:** A refusal takes one more read. A forged circle that also passes through an unlisted copy still ends only by erasing its list.

**Test:** `ErasedRestarts.WhoseListsFormACircleAreErasedFromItsNewestRecordOn`, and the case of this name.
