# A bad sector under the spare anchor stopped a node's purges for good

**Found by.** A model acting as a tester, on ext4.

**How it showed.** `erase --wait` never returned, and the node kept the erased bytes, also after a restart.

**Cause.** The anchor is saved by overwriting `anchor.new` and exchanging the two. The write covers 69 bytes, so the kernel first reads their block, which fails. The write that would have cured the sector was never made.

**Fix.** Any small file's unfinished copy is removed after a failure, unless that was for lack of room. Padding to a whole block would do too, but the file must then be cut back, and the simulator's full disks count bytes.

**Elsewhere.** The simulator's disk now fails a write that covers part of a bad sector, and every buffered write was read for the same mistake:
- The log's manifests had it, and cost a restart of the loop. They are now written in whole blocks.
- A table's copy is removed after a failed write (read, not run).
- A held file had it: [its own note](bad-last-sector-of-a-held-file-keeps-restarting-its-loop.md).
- The outline only stops growing. Spools, index runs and backups' pieces are new files. The rest is written in whole blocks.

**Left.** `status` doesn't name an anchor that can't be saved. Only the node's `/healthz` does.

**Test.** `BadSectors.UnderTheSpareAnchorStopNoPurge` and `BadSectors.UnderAManifestAreOverwritten`, which failed without the fix, and the case of this name.
