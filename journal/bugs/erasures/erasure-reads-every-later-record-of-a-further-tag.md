# An erasure read every later record of a further tag

**Found by.** A model acting as a tester.

**How it showed.** A tag had one record of its own, and was a further tag of 3 million later ones. `erase --upto 1` timed out, where 0.4.0 took 2 s. No release had this.

**Cause.** The search for a boundary skipped postings without a hash of an ID, and an earlier fix had given further tags' postings one.

**Fix.** It goes by [their equal hashes](erased-tag-names-the-wrong-place-to-read-on.md). A record that it skipped by mistake would be erased, so a home tag's posting whose hashes are equal by chance now leaves the second out.

**Test.** `ErasingAPart.ReadsNoLaterRecordThatHasItAsAFurtherTag`.
