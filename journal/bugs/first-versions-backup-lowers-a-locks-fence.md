# Restoring a backup of cluster version 1 lowered a lock's fence for good

**Found by.** The model that fixed [the same for version 2](restore-lowers-a-locks-fence.md).

**How it showed.** By reading. Such a restore got no offset, and finalizing didn't make up for that.

**Fix.** Finalizing now [sets the offset](../object-terms.md), and `restore` says to do that before any lock is used.

**Why no offset can come sooner.** At version 1, any host may run 0.4.0, whose engine grants the number of its record, whatever the log says. Those numbers have no gaps, so that is the backup's tail plus the appends since. It is below a lost fence, and below any fence with an offset that another engine has granted. An offset would thus add a fall at each change between the two releases' engines to the one at the restore.

**Test.** `TermsAfterAnUpgrade.FencesGoOnFromTheClock`. The case of this name shows the fall before finalizing, and is expected to fail.
