# A backup dialled the old address of a sequencer that had moved

**Found by:** the suite of old archives, which starts each archive on other ports than it was written with.

**How it showed:** `metalog backup` said that it couldn't reach a majority of the sequencers, though the cluster served.

**Cause:** The fix of [seed-hands-out-its-old-members](../operations/seed-hands-out-its-old-members.md) made a node name the metalog's members. The metalog doesn't learn of an endpoint that was only edited in the cluster's file. No release had this bug.

**Fix:** The metalog says who the members are. For a member that the node's file lists too, the file says where it is, as at a4a6fed.

**Left:** The file may be the older of the two, which was [fixed later](../operations/seed-hands-out-its-old-addresses.md).

**Cost:** None (reasoned).

**Test:** `test_every_archive_after_a_backup_and_a_restore` in tests/fixtures, seen to fail without it.
