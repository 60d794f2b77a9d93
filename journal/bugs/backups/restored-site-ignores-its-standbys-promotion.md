# A restored site ignored its standby's promotion

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A forced promotion before the restored site's full copy was whole left both sites acknowledging appends.

**Cause:** The decision went into the row of the newest whole point, and the site read only its own row.

**Fix:** A decision goes into the row of [the owner of the place](../../one-owner.md), and every earlier row leads there.

**Cost:** None.

**Test:** `Owners.PromotionStopsARestoredSiteThatHasNoWholePointYet`, and the case `restored-site-ignores-its-standbys-promotion`.
