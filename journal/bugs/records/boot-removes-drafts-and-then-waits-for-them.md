# A boot removes its drafts, and then waits for them

**Found by.** a model acting as a tester.

**How it showed.** The storage nodes restarted as their disks began to refuse even overwrites. With room again, each said that `drafts` was missing, and all waited for each other for good.

**Cause.** `DraftFile::reset` removed the file if it had no room to blank it. The anchor, which couldn't be saved either, still said that there was one.

**Fix.** The file is cut to zero length, and stays. On a node that 0.4.0 has left in that state, an empty file named `drafts` ends the wait.

**Test.** `RefusingDisk.CostsNoBootItsDrafts`.
