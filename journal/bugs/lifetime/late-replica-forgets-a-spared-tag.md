# A late replica forgot a tag that the others had spared

**Found by.** A model, by reading, as the cost of [bounding the metalog's past trims](forgettings-outgrow-the-sequencers-disks.md).

**How it showed.** In a story, a trim overtook a release, the tag was written again, and 300 forgettings followed. A replica that had been down through all this read the tag as new, where the others answered `trimmed`.

**Cause.** A release's date is the trim point at its cut. Once the metalog has dropped that, a replica uses the earlier one that the primary logged.

**Fix.** Every replica notes the releases whose two points differ, and whichever is the primary logs the true date as a further entry. That needs cluster version 2, as the bound does.

**What remained.** The note was only in memory, so [restarts could lose the date](restarts-lose-a-releases-date.md).

**Test.** `ManyForgettings.LeaveALateReplicaTheDateOfAReleaseThatATrimOvertook`. The model of `RandomBackups` at first took the further entry for a second release, and so spared tags for too long. It now checks each logged date against the trim point at the release's cut.
