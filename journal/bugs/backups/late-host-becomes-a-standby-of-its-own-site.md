# A late host became a standby of its own site

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A host whose first copy was unfinished at the promotion followed its own site's backup for ever, so its nodes never started.

**Cause:** Only a host with data looked for a decision in an earlier row.

**Fix:** A host refuses to copy a history that comes from its own site's promotion, and says how to join that site.

**Cost:** Two sites with the same names and addresses need `standby --same-names` for the way back.

**Test:** `Owners.EmptyHostDoesNotFollowItsOwnPromotedSite`, and the case `late-host-becomes-a-standby-of-its-own-site`.
