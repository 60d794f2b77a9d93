# A restart took a freed ID back

**Found by.** a model trying to break the fixes to releases.

**How it showed.** A tag was released without a record, and the next trim freed its IDs. After the storage nodes had restarted, a new append with one of them failed for good with `trimmed`, until yet another trim.

**Cause.** Such a release is dated by the trim point at its cut, but only records' trim points were kept. It took that of the shard's next record, or else the present one. On a replica that replayed its log, or had lagged, that was the later trim's, which is every new call's date.

**Fix.** The metalog remembers each shard's length when the trim point last moved. A release below that length is dated below the trim point.

A replica that settles a release after two trims still dates it between them. That can refuse only a call that overlaps the second trim.

**Cost.** Eight bytes for each shard at the end of a snapshot. One that lacks them opens as before.

**Tried in vain**, on paper. The trim point that the primary knew at its ruling is in the log already, but a trim between the ruling and the cut would then let [a repeat land again](../lifetime/repeat-during-release-makes-second-record.md).

**Test.** `ReleasedIds.AnIdThatATrimHasFreedStaysFreeOnAReplicaThatHearsOfBothLate`, and the case of this name.
