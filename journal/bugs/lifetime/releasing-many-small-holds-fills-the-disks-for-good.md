# Releasing many small holds filled the disks for good

**Found by.** A model acting as a tester.

**How it showed.** Holds were refused, and the operator released tags as the message advises. The releases took the reserve and the ballast, and from then on no trim freed anything.

**Cause.** A release is admitted on a full disk, since it "takes next to no room". With its postings and its tag's last head, it takes more than a small record does.

**Fix.** A hold pays for its release in advance. See [what-a-hold-owes](../../what-a-hold-owes.md).

**Test.** `SmallHolds.CanAllBeReleasedOnDisksThatOtherRecordsHaveFilled`, which failed for three of four seeds without the fix, and the case of this name.
