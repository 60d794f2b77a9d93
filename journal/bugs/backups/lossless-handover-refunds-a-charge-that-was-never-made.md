# A handover with no loss refunded a charge that was never made

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A workflow that was unfinished at the handover and was cancelled later ran the undo of a step that nobody had called, and ended as failed.

**Cause:** A promotion was an ordinary restore, so the SDKs were told that histories might have been cut.

**Fix:** The ID of such a restore has a prefix of its own, and engines tell clients of the last restore without it. Schedules had the same mistake for the starts that they make up.

**Cost:** A node that goes back to 0.6.0 takes such a restore for one of 0.4.0, and pauses only registered functions. A schedule that has yet to make up its starts since an earlier, real restore no longer marks them. That would have to last through a full copy.

**Test:** `Standby.ClientsHearOfNoRestoreAfterAHandoverWithNoLoss`, and the case `lossless-handover-refunds-a-charge-that-was-never-made`.
