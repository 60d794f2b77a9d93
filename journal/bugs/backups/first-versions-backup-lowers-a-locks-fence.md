# Restoring a backup of cluster version 1 lowered a lock's fence for good

**Found by.** The model that fixed [the same for version 2](restore-lowers-a-locks-fence.md).

**How it showed.** By reading. Such a restore got no offset, and finalizing didn't make up for that.

**Fix.** Finalizing now [sets the offset](../../object-terms.md), and `restore` says to do that before any lock is used.

**Why no offset can come sooner.** At version 1, any host may run 0.4.0, whose engine grants the number of its record, whatever the log says. Those numbers have no gaps, so that is the backup's tail plus the appends since. It is below a lost fence, and below any fence with an offset that another engine has granted. An offset would thus add a fall at each change between the two releases' engines to the one at the restore.

**Tried, and dropped.** At version 1, this release's engines took an offset from the clock. The case passed, with the fence 3599051446252001 after 41.
Then the engine went back to 0.4.0, which is allowed until finalizing, and the next fences were 4 and 6. A resource that had seen the large one would refuse every holder from then on.
Finalizing at the restore isn't possible either, since this release's `restore` is also [the way back to 0.4.0](going-back-by-a-restore-erases-later-records.md).

**Not built.** Such a restore's ID could carry a mark, and this release's engines could refuse every grant after it until finalizing. But the mark outlasts going back to 0.4.0, so the next upgrade would stop all locks from its first engine to its end.
The same kind of mark [once paused functions so](upgrade-after-a-restore-pauses-the-files-functions.md). What is left to try is a refusal that ends once 0.4.0 has served the restored log, which nothing records today.

**Test.** `TermsAfterAnUpgrade.FencesGoOnFromTheClock`. The case of this name shows the fall before finalizing, and is expected to fail.
