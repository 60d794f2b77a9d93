# A bad last sector of a held file kept restarting its loop

**Found by.** A model acting as a tester, on ext4.

**How it showed.** The loop started again five times in 45 s, with "can't write held records". In the simulator it did so 1,500 times in 20 s.

**Cause.** A pass appends in the middle of the last block, which the kernel must read first. The failed write led to a restart and not to a repair, and each boot's scrub began at the far end from it.

**Fix.** After a failed write, the last block is read. If that fails too, the file counts as damaged, and is rewritten with what the peers lend.

**Rejected.** Overwriting the block with zeros, which would also work on a disk with no room for a rewrite. A passing error would then destroy sound records, and with f = 0 their only copy.

**Left.** With no room for a rewrite, the replica stays damaged until it has some (reasoned).

**Test.** `BadSectors.AtTheEndOfAHeldFileAreMendedWithoutARestart`, which failed without the fix, and the case of this name.
