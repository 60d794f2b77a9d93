# A held further tag gets a record twice

**Found by.** a model acting as a tester.

**How it showed.** A payment was appended to a shipment, with a held account as a further tag. After a trim and the window, a repeat was appended anew, and the account had the payment twice.

**Cause.** Only the home tag's postings had request IDs, and that tag wasn't held.

**Fix.** A posting under a further tag now has a hash of the home tag and the ID, which the held file keeps too. The further tag's primary looks it up before it takes a link, and compares the record itself.
If its hold keeps that record, the repeat fails with `trimmed`, as it does within the window. Earlier releases would take such a posting for the home tag's, so it is written only after an upgrade is finalized.

**Cost.** Reasoned: a further tag's posting takes as much of the index as a home tag's, which is about 14 bytes more, and each link costs one probe of a filter on a shard that has holds.

**What remains.** Records that were indexed before the upgrade was finalized have no such hash.

**Test.** `Releases.AloneFreeAnIdThatAFurtherTagsHoldKeeps`.
