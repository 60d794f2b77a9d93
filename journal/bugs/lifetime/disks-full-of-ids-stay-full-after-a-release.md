# Disks that IDs had filled stayed full after a release

**Found by.** A model acting as a tester.

**How it showed.** The disks were full with an empty log. The operator released one held tag, restarted the storage nodes and shortened `retention.ids` to 1 s. The cluster never took an append again.

**Cause.** A pass that follows a release may leave that tag's IDs in the index, so what it has passed is due only after a higher trim. A restart forgot the earlier passes, and all older IDs got that date too. A higher trim needs an append.

**Fix.** The checkpoint keeps the newest pass that needs no further trim. That field is written from cluster version 2 on.

**Rejected.** [The clock alone can't free a released tag's IDs](forgetting-misses-a-released-tag.md).

**What remains.** If the release comes between a trim and its pass, that one trim's IDs still wait for the next. Those of all earlier trims go, and so do that trim's records.

**Test.** `IdsInALongWindow.LeaveWithNoFurtherTrimAfterAnotherTagsReleaseAndARestart`.

On a busy machine, the case often failed before its question, because [the `release` itself timed out](release-times-out-on-full-disks.md).
