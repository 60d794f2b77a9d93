# A second restore ignored the erasure of a tag that had been erased before

**Found by:** A model that wrote none of the product, on the real programs, shortly before release 0.7.0. Release 0.6.0 has it too.

**How it showed:** A tag was erased, and got a new record. After a restore to before both, it was erased again. A second restore, to the abandoned point with the new record, neither refused nor warned, and the record was readable.

**Cause:** An erasure of the other history was cut to the records that both histories share, and the first erasure covered those.

**Fix:** An erasure that reaches past the place where its history forked was ordered after the fork, and so after all of the point's records. It is stranded unless the tag is erased through the point's last record. Only one that ends at or before the fork, as every carried one does, is compared as before.

**Cost:** More second restores refuse, as the manual has always said. An erasure that comes before the restored cluster's first record needed [a further fix](second-restore-ignores-an-erasure-that-no-record-preceded.md).

**Test:** `LaterErasures.AreStrandedThoughTheNewerBackupHasAnEarlierOneOfTheTag`, and the case of this name.
