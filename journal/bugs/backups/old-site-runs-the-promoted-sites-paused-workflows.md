# The old site ran the promoted site's paused workflows

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** The old site came back and called the function, which by then used the new site. Ten orders shipped before `functions resume`.

**Cause:** Its dispatcher began before the first look at the bucket.

**Fix:** The same as for [its appends](old-site-acknowledges-appends-when-it-comes-back.md). A dispatcher can't begin without the log.

**Cost:** An old site that can't reach the bucket still calls its functions. Putting the restore's ID into the key of the calls would end that for a cluster with a secret, and wasn't built.

**Test:** `Owners.OldSiteThatComesBackAcknowledgesNothing`, and the case `old-site-runs-the-promoted-sites-paused-workflows`.
