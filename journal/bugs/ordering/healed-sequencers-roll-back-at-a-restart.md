# Sequencers that had healed from failed reads rolled back at the next restart

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** Each sequencer in turn had failing reads at one boot, copied the metalog and voted again. After 50 appends and a plain restart of
all, the metalog was back at record 0.

**Cause:** With neither file read, the next checkpoint got generation 1. The other file still had a sound older one with a higher generation, and
recovery takes the higher.

**Fix:** The first write after such a boot also zeroes the other file's first block, and counts as durable only with that.

**Cost:** One more write at such a boot (reasoned).

**Test:** `FailedReads.LeaveNoOlderFileToBeTakenForTheNewest` in tests/sequencer/unreadable_test.cc.
