# An erased tag named the wrong place to read on

**Found by.** A model acting as a tester.

**How it showed.** A tag had 3,000 erased records and then a new one. A read failed with "erased up to 1000", and reading on from there failed again.

**Cause.** The error named the last erased record of one page.

**Fix.** A tag's own erased records are its oldest. So the replica takes the next 32,768 postings, stops at the first that may be under a further tag, and finds the last erased one by a binary search. If all were erased, the engine asks again from there, for up to half of the call's time.

For that, a posting must show whether it is under a further tag. In the log its two hashes are now equal, and in a held file it has none. Both belong to cluster version 2, which no release has had.

**Rejected.** Reading every erased record would make a read of a large erased tag as slow as a replay. The erasure's `upto` is lost once the metalog stops listing it.

**Test.** `ErasingAPart.LetsAReaderGoOnFromTheNumberThatItIsTold`.
