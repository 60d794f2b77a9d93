# One failed read wiped a sole sequencer

**Found by:** a model following up suspected losses.

**How it showed:** One read of the newest metalog file failed at a boot. The sequencer started from the older file, elected itself, and wrote its
first checkpoint over the sound one. The tail was 0 for good. One failed read on each of three did the same.

**Cause:** A file that couldn't be read counted as empty, "since the others have it".

**Fix:** A failed read is repeated block by block. If it still fails where the newest entries may be, the sequencer starts empty, casts no vote, and
writes nothing until the voters have admitted it and it has their log. Without a leader it boots again after 2 s, and reads again. A bad sector past the
end of the entries, or in the older file, stops nothing.

**Cost:** With a lasting bad sector in one sequencer's newest entries, an election by all waits until a person moves that folder aside (reasoned).

**Tried in vain:** [Letting it vote as an empty disk](failed-read-and-one-empty-sequencer-lose-records.md).

**Test:** tests/sequencer/unreadable_test.cc.
