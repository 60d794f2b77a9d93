# Records don't age while writes fail (no bug)

**Found by:** a model testing the operator's tools, as a lead that it couldn't try.

**How it showed:** It didn't. The file systems of two storage nodes of three, or of two sequencers, failed every write with EIO for longer than `retention.age`, and
nothing was trimmed.

**Cause:** None. A failed write ends the loop's boot, and the next boot syncs its files before it reports or votes. So such a node counts as down.

**Fix:** None.

**Cost:** None.

**Tried in vain:** Injecting the error with `strace`: the writes go through io_uring.

**Test:** `Ageing.StopsWhileSyncsFail` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--role sequencer`.
