# A second backup hid a promotion from the old site

**Found by:** A model that wrote none of the change, on the real programs, before release 0.7.0.

**How it showed:** A site lost its way to the standby's bucket, and restarted three times while `backup --follow` wrote to a second place. After `promote --force` it started again, reached the bucket, and acknowledged appends for good.

**Cause:** The metalog has one step's number for all places, and each claim in the second place raised it. The first look began past that number, and so past the decision.

**Fix:** The first look begins at the metalog's step itself. If the row lacks that, it reads the whole row.

**Cost:** One more request in the first look.

**Test:** `OwnersWithASecondBackup.ItsStepsHideNoDecision`, and the case `second-backup-hides-a-promotion`.
