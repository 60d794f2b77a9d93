# A restart during a move stops the other shards

**Found by.** a model acting as a tester.

**How it showed.** Three storage nodes restarted while they were copying a fourth's shards. Appends stopped until peers had read the moving shards' whole logs.

**Cause.** A boot keeps its log read-only until a peer has read back every ordered entry that it lacks, in case a damaged end of the log was their last copy. All that a newcomer had yet to copy counted as such.

**Fix.** A [newcomer](../../newcomers.md) now counts for nothing: not in a cut, as a primary, or as a copy for which another may go. So it can have lost nothing that anyone relied on, and `TailCheck` and `Standstill` leave its shard out.
A replica that counts keeps the whole guard.

**Cost.** A newcomer counts up to 100 ms after it has caught up, when the leader next does its chores. Until an upgrade is finalized there are no newcomers, and the wait remains.

**What remains.** A doubt about a replica that counts still keeps its whole loop read-only.

**Test.** `Move.MakesNoRestartWaitForWhatIsStillToBeCopied`. The simulator's watcher rejects a cut that needs a newcomer.
