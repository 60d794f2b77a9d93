# Full XFS or btrfs disks kept a restarted cluster down

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** With the storage nodes' disks full and all nodes restarted, no sequencer led, so no trim could free them.

**Cause:** A witness allocated its files' room at each boot, and gave up if that failed. A full XFS refuses even what a file has.

**Fix:** It only tries. The simulator's full disk now refuses too.

**Cost:** None.

**Test:** `WitnessesDisks.ThatAreFullAndRefuseToAllocateTakeATrimAfterARestartOfAll` and the random runs.
