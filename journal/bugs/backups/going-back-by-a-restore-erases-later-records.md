# Going back by a restore erased later records

**Found by:** A model acting as a tester. [Repeating later erasures](restore-in-place-brings-erased-data-back.md) had caused it.

**How it showed:** After finalizing, the first two of a held tag's six records were erased. A backup from 0.4.0 was then restored, and 0.4.0 purged all six.

**Cause:** From cluster version 2 on, an erasure names a spared record by its ID and data if only a held file has it. The restore copied such erasures into a metalog of version 1, and 0.4.0 knows records only by their places.

**Fix:** For a backup of version 1, the restore finds those records and their links in the backup, and adds their places to the erasure. Both releases then spare the same entries. The manual now says to go back with the new release's `restore`, since the old one repeats no erasure.

**Cost:** Such a restore reads the backup once more on each host with a sequencer, if any later erasure spares some of its records.

**Test:** `LaterErasuresPastAnUpgrade.NameSparedRecordsAsTheFirstVersionDoes`, and the case of this name, which needs 0.4.0.
