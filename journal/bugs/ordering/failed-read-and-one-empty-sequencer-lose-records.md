# A failed read and one empty sequencer lost records

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** Two of three sequencers ordered 50 records. All restarted, one of the two empty and the other with reads that failed for some
milliseconds. The lagging third was elected, and the sound metalog was overwritten.

**Cause:** The [first fix for failed reads](one-failed-read-wipes-the-sole-sequencer.md) let a minority that couldn't read vote as empty disks. But
that margin is already spent on empty and old disks, which can't be recognised.

**Fix:** Such a sequencer casts no vote, and writes nothing until the voters have admitted it.

**Cost:** As there.

**Test:** `FailedReads.AreNoSecondLostDisk` in tests/sequencer/unreadable_test.cc.
