# A restore kept an erased record, whose reads then timed out

**Found by:** One of 3,200 seeds of `RandomBackups.RestoreAnyPointOfABucketThatFails`.

**Cause:** A held copy has lost its place in the log, so an erasure spares it by a digest of its ID and data. That also spared an earlier record with the same bytes, whose ID had been used again after a trim. The restore went back to before that trim. The engine refused the answers, but only while the erasure was listed.

**Fix:** A restore whose carried erasures spare anything reads each shard once more, finds the numbers of the entries that match, and erases those up to `upto` as it writes them. A further tag's hold could have shown such a link in a live cluster too. So from the third version on, the digest covers the further tags. A hold on one of those refuses the second append.

**Left:** Each host erased by what it carried itself, and a standby's storage is written before its promotion's erasures are known. [The numbers in the list](../erasures/twin-of-a-held-copy-keeps-its-data.md) ended both, and this search now serves only lists that lack them.

**Test:** `ErasedTwin.*`. No story has a link that is still open at the cut, and the live case has only the digests' test.
