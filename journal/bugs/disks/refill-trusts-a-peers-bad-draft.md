# A refill trusts a peer's bad draft

**Found by.** a model acting as a tester.

**How it showed.** A node with a damaged anchor emptied its folder once its peer had read its copy back. The newest record was only in the peer's `drafts`, which was bad, and the peer was then killed.

**Cause.** The reading left out the block that was still filling, and vouched for it all the same.

**Fix.** A reading that reaches that block has it padded and written to its segment first, and then reads it like any other.

**What remains.** A log that is still read-only after its boot vouches for the draft that this boot has read.

**Test.** `OpenFilesOfTwoNodes.VouchForNothingThatIsOnlyInADraft`.
