# A repeat with a newer condition was told `conflict`

**Found by.** A model acting as a tester, with the recorder's seed 940001.

**How it showed.** Only a further tag's hold kept a record. A repeat whose `if_last` had been read afresh, and was false, got `conflict` and `not_applied`, which says that the ID is free.

**Cause.** The engine asked the further tags only if the record after `if_last` could have been trimmed, and never for a condition past the tail. That took for granted that a repeat has the first call's condition.

**Fix.** It asks whenever a trim may have taken any record of the home tag. See [kept-repeats](../../kept-repeats.md).

**Cost.** In a trimmed log, every conflict with further tags on other shards takes a round trip for each.

**Test.** `KeptRepeats.AreKnownWhateverTheirCondition`, which failed without the fix, and the case of this name.
