# The backup never started on Ceph

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Behind a proxy that answers as Ceph is reported to, every `If-Match` got 412.

**Cause:** That store refuses the quotes of its own ETag.

**Fix:** A refused put is tried without them, unless the store has ever taken a quoted one. The probe shows that it obeys that form.

**Cost:** A second put for each swept object on such a store. It has never met Ceph itself.

**Test:** `ScriptedS3.TriesAVersionWithoutQuotesUnlessTheStoreHasTakenThem`, and the case `backup-never-starts-on-ceph`.
