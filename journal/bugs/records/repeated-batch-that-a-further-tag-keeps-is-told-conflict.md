# A repeated batch that a further tag kept in part was told `conflict`

**Found by.** A model acting as a tester.

**How it showed.** Two records of a conditional batch had the same held further tag, which had given the first up. After a trim and the window, a repeat got `conflict` in place of `trimmed`.

**Cause.** The engine asks about one record for each row of neighbours with the same tags, and chose the first.

**Fix.** It chooses the last, since a hold keeps a tag's newest records. See [kept-repeats](../../kept-repeats.md).

**Test.** `KeptRepeats.AreKnownIfOnlyTheEndOfTheirBatchIsKept`, which failed without the fix, and the case of this name.
