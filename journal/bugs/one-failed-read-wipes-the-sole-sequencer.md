# One failed read wiped a sole sequencer

**Found by:** a model following up suspected losses.

**How it showed:** One read of the newest metalog file failed at a boot. The sequencer started from the older file, elected itself, and wrote its
first checkpoint over the sound one. The tail was 0 for good. One failed read on each of three did the same.

**Cause:** A file that couldn't be read counted as empty, "since the others have it".

**Fix:** A failed read is repeated block by block. If it still fails where the newest entries may be, the sequencer starts empty and says in its votes
that it couldn't read. It doesn't campaign, and an election by all needs a sequencer that could read in every majority. So it writes only once others
are known to have the metalog. Otherwise it boots again after 2 s, and reads again. A bad sector on one of three still stops nothing, nor does one
past the end of the entries or in the older file.

**Cost:** A sole sequencer with a lasting bad sector in its newest entries stays down, where it used to come up with a shorter log (reasoned).

**Test:** tests/sequencer/unreadable_test.cc.
