# Under steady erasures, a restore lacks the appends before the last ones

**Found by:** The model that fixed [the same for rare erasures](restore-has-an-erasure-without-the-append-before-it.md). It is what that fix leaves.

**Promise:** A backup is a consistent copy.

**How it shows:** Sixteen threads each append an address and erase the one before, without pause. After a backup at 256 KiB a second, 1, 7 and 15 of the 16 restored tags had no address. At the default rate, none lacked one in three runs.

**Cause:** Each time the backup has copied up to its cut, a further erasure has been ordered. Once it no longer gains on the log, it lists those erasures and ends.

**Tried in vain:** Moving the cut, which only shortens the stretch. Without a bound, the backup would never end here. An exact answer needs the replicas to keep erased data until a running backup has it, and an erasure must not wait for that.

**Fix:** Erasures wait briefly after all, and [a backup is exactly one cut](../../one-cut.md).

**Test:** The case of this name.
