# An overtaken `release --before` got a false conflict

**Found by** a model that tried what an earlier reading had suspected.

**How it showed.** A tag held with every append. A release with `before=2` and `upto=3` got `conflict` once a trim had been copied forward, though the hold began at 1.

**Cause.** The held file didn't store where a hold began, so the newest holding record stood for it.

**Fix.** A stored hold has a ninth field for that. Holds of version 2, in chunks and in postings, are read with their newest record there.

**Cost.** Held files are at version 3. A held tag takes 8 more bytes in the file, and one more posting.

**Test.** `Releases.AGiveUpThatAHoldHasOnlyProlongedWorksAfterTheCopying` in `tests/sim/stories/releases_test.cc`.
