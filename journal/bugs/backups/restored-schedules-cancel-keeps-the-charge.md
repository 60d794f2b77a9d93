# Cancelling a schedule's workflow after a restore kept its charge

**Found by.** A model acting as a tester.

**How it showed.** A restore lost a scheduled workflow that had charged. The cluster started it again, and the operator cancelled it. It ended as `cancelled`, with no refund and no word on the restore.

**Cause.** Its new input lay past the backup's tail, so its run took it for a workflow without a past.

**Fix.** The scheduler marks such an input as `restored`. The log doesn't say when a restore was made, but every dispatcher has started since. So the mark goes on the times before the dispatcher's own start.
The schedule records the restore once it has started a later time, so the times that it misses in a later outage get no mark.

**Cost.** Times that came while the cluster was down for the restore are marked too, though they never ran. A backup of cluster version 1 gets no marks, since that version's records can't change.

**Test.** `Schedules.MarkOnlyTheTimesThatARestoreMayHaveLost`, and the case of this name.
