# A full Btrfs disk never booted

**Found by:** a model acting as a tester.

**How it showed:** Another program filled the storage nodes' Btrfs disks, and they were restarted. No loop booted, so reads failed and a trim freed nothing.

**Cause:** A boot writes the manifest and the log's end again, in case an earlier sync failed. A file system that copies on write needs room for that.

**Fix:** Without room, the boot goes on, and the loop repeats those writes until they fit, before any other write to the log. Until then it counts as full, and reports no more than is ordered, so no cut counts on bytes that may only seem durable.
Releasing the ballast at the boot was rejected, because the trim needs it.

**Test:** `RefusingDisk.ThatCopiesOnWriteBootsForReadsAndIsFreedByATrim`.
