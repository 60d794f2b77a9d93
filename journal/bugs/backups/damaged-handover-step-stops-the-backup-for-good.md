# A damaged step stopped the backup for good

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** One flipped bit in the asking of a cancelled handover held up the backup and every promotion.

**Cause:** Readers failed at the first damaged step.

**Fix:** They skip it if a sound one follows, or if the metalog has seen it. Any other may be a decision, so it takes an operator's take-over.

**Cost:** None.

**Test:** `Owners.DamagedStepsThatTheClusterHasSeenStopNothing`, and the case `damaged-handover-step-stops-the-backup-for-good`.
