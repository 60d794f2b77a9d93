# A promotion that was given up came back

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A forced promotion was decided while the standby was down, and the operator restored the old site instead. Later `metalog standby` ended with success, and two sites served.

**Cause:** A host took any decision for its site that followed its position.

**Fix:** It takes one only while the place still belongs to that decision's restore. Otherwise it follows the owner. The case's restore now needs `--take-over`, since the place had gone to the standby.

**Cost:** None. Hosts that had already finished the promotion were [a bug of their own](finished-host-of-an-abandoned-promotion-serves.md).

**Test:** `Owners.PromotionThatWasGivenUpIsNeverFinished`, and the case `abandoned-promotion-comes-back-and-takes-the-backup`.
