# An ID that was never used was refused after a release

**Found by** a model testing records' lifetimes.

**How it showed.** A held tag gave up 300,000 records. Of 100,000 IDs that it had never had, 5 to 8 failed for good with "this tag and request ID were appended before".

**Cause.** Below a tag's floor, a posting with the same 32-bit hash counted as the same ID. The held file kept only that hash of a given-up record.

**Fix.** Admission now compares the ID: in the log or in the held file's copy while the record is there, and otherwise by 63 bits of its SHA-256. A copy that stays only for its ID needs no time, so the digest takes that field, which postings carry already.
Reads by ID don't compare, since they never use a trimmed posting.

Two kinds still go by the hash. Copies that an older version wrote [expire with the next trims](regular-release-before-never-frees-ids.md). And a record that a plain trim takes *during* a call may be gone from the log at once. There the odds
are one in 2^32 for each record of that tag that was both appended and trimmed after the call's date, and a new call succeeds.

**Cost.** Held files are at version 3. A pass now reads the given-up records whose IDs it keeps, which it used to skip (reasoned: as much as copying them, less the write).

**Tried in vain**, on paper. Answering "too old" whenever the record can't be read would end the last false refusal. But clients begin again after that answer, so every true repeat that crosses a trim could then land.

**Test.** `Releases.AnIdThatOnlySharesItsHashWithAGivenUpOneIsNew` and the two stories after it, in `tests/sim/stories/releases_test.cc`. They search for two IDs with one hash.
