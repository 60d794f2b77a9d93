# A restart of the old site failed every new client

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** After a handover with no loss and a restart of the old site, each client that listed it first got `restored` from the new site.

**Cause:** The stopped site greeted clients with its new incarnation, which the new site doesn't have.

**Fix:** An engine names no incarnation while the log is stopped, and greets its clients again when it goes on.

**Cost:** After a forced promotion the old site has no stop in its metalog, so a client that connects before its first look can still get `restored` once. It has then been answered nothing.

**Test:** `Standby.StoppedSiteNamesNoIncarnationUntilItGoesOn`, and the case `restart-of-the-old-site-fails-clients-after-a-lossless-handover`.
