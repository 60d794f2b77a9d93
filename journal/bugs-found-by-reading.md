# Bugs found by reading

After the simulator and the fault runs had gone quiet, a model that had written none of the code read the roles for
what those can't show. It found no breach of the five promises within f failures. It found ways to lose records through
retention, and to stall. Each test below was seen to fail without its fix, except the last.

| effect | cause | fix, and its test |
| --- | --- | --- |
| Retention by size kept 29 of 2,000 records (simulated). | A new leader's average record size began from nothing, so its first few large records stood for the whole log. | Until it has seen a whole size, earlier records count at the size that the disks show. `ANewLeaderDoesNotTakeItsFirstRecordsForTypical` |
| Retention by age deleted everything, or stopped. | The leader's wall clock was trusted at its election, and for cuts. A cut's time never goes back, so one in the future lasts. | Replies carry clocks, and the leader uses a majority's. `IsNotFooledByALeaderThatIsElectedWithAWrongClock` |
| With f = 0, one flipped bit in the index deleted a trimmed log. | The replica discarded it, to copy it from peers that don't exist. | An only replica halts. `OfATrimmedLogIsNotDeletedForALostIndex` |
| A shard refused appends for ever. | Other shards' entries had congested its idle primary's loop, whose disk hung. Refused entries leave no lag to see. | The loop reports it after 2 s. `APrimaryThatAnotherShardsEntriesHaveCongestedIsReplaced` |
| A shard waited for ever. | Only the leader was cut off from its replicas. | The others say who asks them for a leader. `ALeaderThatOneShardCannotReachPassesTheLeadOn` |
| A follower's memory grew without end. | It heard its primary but no cuts, so it settled nothing. Only primaries had a bound. | `AFollowerThatHearsOnlyItsPrimaryStopsHoldingEntries` |
| A sequencer could never catch up once the state passed 16 MiB. | Its snapshot was one message. | Pieces. `ASnapshotNeedNotFitOneMessage` |
| The largest append could hold a loop for long (not measured). | Each link's answer searched all of up to 31,000 links. | A binary search. `TheLargestBatchWithTheMostTags` checks only the answer. |

For the cut-off leader, the simpler rule was to pass the lead on whenever any shard is unheard. But every new leader
starts `rebuild_after` afresh, so a shard that is really down would never be rebuilt. That is still so when most shards
are down.

## Looked at, and left
- **A stray copy of an append can land after a `conflict` or `id_reused`,** once the record that the answer named is
  trimmed. The primary could refuse copies sent before the newest trim, but every trim would then cost the appends in
  flight a retry. Calling such answers `unknown` would make clients retry real conflicts. So the promise states it.
- **A damaged index block costs a loop its whole index,** and after a trim its log, since only the index has the markers.
  That is one failure of the f allowed, and costs a copy from the peers.
- **The epoch table grows** by 12 bytes a failover. Dropping old epochs needs a rule for a disk that returns with one.
- **Primaries are uneven just after a drain.** Each move starts an epoch, and a primary moves for balance only after 2 s.
  They are even 3 s later, which `IsAddedTakesItsShareAndIsRemovedUnderLoad` now checks.

## Structure
No role includes another. Doubling waits stood in nine places, prefetching in three, and a run's encoding in two; each
now has one home. Some names still mean several things, each within its own namespace: `Extent` (a point in a shard's
log, a piece of a segment, bytes of an index file), `Run` (numbers, an index file), `Follower` and `Progress`.
