# A rebuilt replica forgets a release

**Found by.** a sweep of 100,000 fresh seeds of the simulator, in seed 13045872. It came with the fix of [a loss of held records](../erasures/purge-during-a-rebuild-loses-held-records.md), and was in no release.

**How it showed.** A held tag was released, and a read showed it as trimmed. A replica was rebuilt, and lagged for longer than a trim's grace. Once it answered for the tag, the records were back,
and the tag was held there for good. A release with `--before` was undone in the same way. No record was lost.

**Cause.** That fix keeps a hold as it is stored while the log lacks the hold's newest record, and `Pass::plan` told so by `ReplicaLog::through`. But in a log that begins at a peer's base,
`through` is zero until the replica settles a record of its own shard, or catches up. A log that had only commands and links so far seemed to lack every hold. A forward pass then judged none, and moved the copied forward point
past the commands, which no later pass or read looks at.

**Fix.** A hold whose newest record lies below the copied forward point counts as reached. The log's base lies below that point, so `through` is asked only about records that this log must settle itself.
If it does lack one, the stored hold reflects all of the tag's changes and commands that the log has, and a pass may go past them.

The rule can't bring the loss back. A pass still judges only once the log has all that was ordered before the trim that the file goes by, and that includes every record below the copied forward point.

**Rejected.** Both by reasoning, and neither was built.

| way | why not |
| --- | --- |
| Start `through` at the base's newest number. | That number may be a link's, and lie beyond records that the log has yet to get. Reads go by `through` too. |
| A forward pass judges every hold, as it used to. | It drops the released IDs that a later hold in the file keeps. |

**Cost.** None. No format changed, and nothing waits.

**Test.** The case of this name, and the stories `LogWithoutRecords.*`. All fail without the fix.
