# Open: a further tag that is released before its pass frees IDs early

**Found by.** The model that fixed [the same for copied records](released-further-tag-frees-its-ids-at-once.md).

**How it shows.** A trim passes a record that only a further tag's hold keeps. That tag gives the record up before the trim's pass, which usually comes within 30 s. The ID's window then counts from the trim, and so is short by that gap.

**Cause.** The record is never copied, and the index has only 32 bits of its ID. Refusing by those would refuse new appends to a busy tag.

**Fixed in part.** After a whole `release`, the pass copies a digest of each such ID. `AnIdThatAFurtherTagHadYetToCopy` tests that. `release --before` and a releasing record are still open.

**Tried.** The same for `release --before` was built. It ended the bug in a story, and all simulated tests passed. It wasn't kept, for a cost that is known only by reading:
a hold doesn't say whether a give-up came before or after a trim. So each pass would read and copy the ID of every transaction of a busy key, and count them all again for a window.

**Left to try.** Copy only what was given up after the trim's entry, which the give-up's point tells.

**Test.** The case of this name, which is expected to fail.
