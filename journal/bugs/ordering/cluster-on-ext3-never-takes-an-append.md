# A cluster on ext3 never took an append

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** On a file system without extents, every witness logged that it couldn't allocate room.

**Cause:** Without `fallocate`, the C library writes single bytes, which fails on a file that is open for direct I/O.

**Fix:** A witness reserves its room through the page cache, and [goes on if that fails](full-xfs-disks-keep-a-restarted-cluster-down.md).

**Cost:** None.

**Test:** `WitnessesDisks.ThatAreFullAndRefuseToAllocateTakeATrimAfterARestartOfAll`, in which `allocate` fails too.
