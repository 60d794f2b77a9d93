# A tenant filled the followers' last room

**Found by.** A model that tested an earlier fix.

**How it showed.** A tenant appended to a shard whose primary had the largest disk. Both followers filled up, and another tenant was refused.

**Cause.** [Only a primary refuses a tenant](tenant-without-a-quota-fills-the-disks.md), and it goes by its own room.

**Fix.** In a cluster with tokens, a loop counts as full once half of its last room is used, whoever used it. The leader then makes such a follower the primary, as it does for any shard that lacks room, and that one refuses the tenant.

**Test.** The case of this name.
