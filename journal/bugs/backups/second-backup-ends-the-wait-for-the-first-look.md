# A second backup ended the wait for the first look

**Found by:** A model that wrote none of the change, on the real programs, before release 0.7.0.

**How it showed:** An old site came back after `promote --force`, beside a `backup --follow` into another place. It acknowledged appends until its storage nodes had read the far bucket.

**Cause:** The leader took any copier's word that there was no news, whichever place that had looked at.

**Fix:** `backup --follow` tells the leader only of steps that the metalog lacks.

**Cost:** None.

**Test:** `OwnersWithASecondBackup.ItsLookDoesNotEndTheWaitForTheFirst`, and the case `second-backup-ends-the-wait-for-the-first-look`.
