# Copying small held tags stopped all appends

**Found by.** A model acting as a tester.

**How it showed.** Clients held tags with 30 bytes each until holds were refused. The copies that the retention then caused filled every disk, for good.

**Cause.** The bound on holds counted a held record at its size in the log. Its copy, its tag's head and their postings take several times that.

**Fix.** The bound counts all that, and the log leaves that room free. See [what-a-hold-owes](../../what-a-hold-owes.md).

**Cost.** Fewer very small tags can be held on a disk.

**Test.** `SmallHolds.AreCopiedWithoutFillingTheDisks` and `SmallHolds.LetATrimReachTheRecordsThatHaveFilledTheDisksBehindThem`. Each failed for two of four seeds without the fix. The case of this name passes too.
