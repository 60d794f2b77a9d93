# A planned promotion took a clone's log

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A started copy of the folders took turns with the original, with a full copy each time. A handover in the clone's turn lost 100 records.

**Cause:** Each side took itself for a cluster that had gone back behind its backup.

**Fix:** Only a site that continues [the owner of the place](../../one-owner.md) may claim. One that has been displaced objects, and promotions refuse until an operator decides.

**Cost:** A started clone, and folders that were put back, need `backup --take-over`.

**Test:** `Owners.CloneOfTheRunningClusterIsRefused`, and the case `planned-promotion-takes-a-clones-log`.
