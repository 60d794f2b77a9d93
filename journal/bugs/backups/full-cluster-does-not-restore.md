# A backup of full disks didn't restore onto the same disks

**Found by.** a model fixing backups, by reading. The case was written afterwards.

**How it showed.** Disks of 48 MiB were filled until every append was refused, and backed up. With records of 10 bytes, a restore onto the same disks, emptied, lacked "about 1 MiB" for the index.
With records of 1 MB and `storage.capacity`, it had "no room". Five other mixes restored, since a restored log has no padding and no ballast yet.

**Cause.** A restore demanded that the node not be full. But a replica finds out that it is full only after the batch that made it so, and its index then grows into the reserve.

**Fix.** A restore leaves half of the reserve free, as copies of held records do, and may pass `storage.capacity` by a sixteenth and one batch. Such a node starts full, serves reads, and takes appends after a trim.

**Cost.** Reasoned: a restore can now succeed and leave a node that refuses appends, which `status` says. The index's room is still an estimate on the high side, so a full disk that is mostly index may be refused.

**Tried in vain.** A case that stopped filling when `status` first said `disk_full` showed nothing in ten runs: that comes early, before the spare segments are given back.

**Test.** `FullCluster.*` and `ClusterAtItsCapacity.*` in tests/backup/room_test.cc, and the case. `RestoredLog.IsRefusedFarPastItsCapacity` guards the other side.
