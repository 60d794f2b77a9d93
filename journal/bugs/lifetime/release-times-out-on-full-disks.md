# A release timed out while request IDs filled the disks

**Found by.** A model that ran the case `disks-full-of-ids-stay-full-after-a-release` on a busy machine.

**How it showed.** In about one run of three, the `release` timed out. The primary had room, one follower was full, and the other was empty, because each copy that it began was too large and was deleted.

**Cause.** A shard whose records can't get f+1 copies for want of room should have a full primary, which refuses them. But the leader counted the empty replica as one with room.
So the primary stayed, took a record that no follower could, and the release waited behind that record.

**Fix.** A replica that is behind doesn't count as having room.

**Cost.** While one follower is full and the other catches up, appends get `disk_full`, where they used to wait.

**Test.** `FullDisks.OfOneFollowerStopNoReleaseWhileTheOtherCannotCatchUp`.
