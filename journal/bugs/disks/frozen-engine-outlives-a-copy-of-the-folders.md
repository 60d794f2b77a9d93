# A frozen engine outlives a restore from a copy of the folders (no breach)

**Found by:** a model reading its own fix, and then tried on real processes.

**How it showed:** An engine was frozen from before the folders were copied until after they were put back, with an HTTP erase in its socket. It didn't halt. With its
mark the erase got `restored`. Without, it erased a record of the new history.

**Cause:** Such a copy leaves no sign. To an engine that has seen nothing later than the copy, it is a restart of all the sequencers.

**Fix:** None, since no promise is broken. The manual makes a backup of "all the folders of a stopped cluster", and says to "stop every node, including the
engines" for a restore. It tells an HTTP caller of a restore "only if it sends its mark". Halting the engine wouldn't protect an unmarked call either: one that
waits in a proxy reaches a new engine, which can't tell it from a new call. The manual's table now says which engines halt.

**Cost:** None.

**Test:** The case of this name, which sends the mark. `--no-mark` shows the rest.
