# An old site that came back acknowledged appends

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** After `promote --force` and the return of the power, about 100 acknowledged appends weren't in the promoted log. The bucket was 80 ms away.

**Cause:** Nothing waited for the copiers' first look at the bucket.

**Fix:** After a start of all sequencers, the leader orders nothing and gives no barrier until a copier has looked.

**Cost:** With the bucket down, such a start takes ten seconds longer. With a folder as the bucket, a start and a first append and read took 0.2 to 0.7 s, before and after (measured, ten starts each).

**Test:** `Owners.OldSiteThatComesBackAcknowledgesNothing`, and the case `old-site-acknowledges-appends-when-it-comes-back`.
