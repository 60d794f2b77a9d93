# A lost object left a healthy backup with no point

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A minute after one object was deleted, `status` said "Healthy", and no newer point could be restored.

**Cause:** One random object was read every five minutes, while 300 were added.

**Fix:** Each stream lists the objects that it needs every 30 s, or less often if that takes over ten requests. Damage within an object was [a bug of its own](damaged-old-object-goes-unnoticed.md).

**Cost:** At most one list in three seconds for each stream.

**Test:** `Continuous.SoonMissesOneLostObjectOfMany`, and the case `lost-object-leaves-a-healthy-backup-with-no-point`.
