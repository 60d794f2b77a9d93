# A cancelled handover aged the log

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With a retention of 20 s, a log that had been stopped for 30 s lost its record three seconds after `promote --cancel`.

**Cause:** The leader left its timekeeper alone during the stop. The next call added all the time since the last one to the served time.

**Fix:** The timekeeper stands still in every turn that keeps no time: during a handover, while witnesses may object, before the first look at the backup, and while the sequencers' disks are stuck.

**Cost:** None.

**Test:** `StandbyWithExpiry.StopForAHandoverAgesNoRecord`, and the case `cancelled-handover-ages-the-log`.
