# A carried chain stopped a batch with deadlines

**Found by:** A model, while it tried to end [endless polls with deadlines](../cancels/checkpoints-keep-a-cancel-from-polls-with-deadlines.md). That attempt never landed.

**How it showed:** A cancelled shipment stopped at parcel 101 of 150, and never got to the wait whose handler refunds.

**Cause:** The attempt counted the steps since the cancel over all rounds, and then interrupted a booking's deadline.

**Fix:** The attempt was dropped.

**Test:** The case of this name.
