# Behind a relay, one cut link to the leader stops erasing for a node's shards (open)

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** The cluster keeps working with partial partitions, and with f replicas of each shard failed. An erase "needs the tag's shard to be up", and it is.

**How it showed.** One storage node of three lost its link to the leading sequencer. Appends and reads went on. Erases of the tags whose primary it had timed out for as long as the cut lasted.
`status --check` fails, and names the link. Without a relay the primaries move and erases work.

**How often.** 4 of 4, in small and large clusters. In the control, the link to a follower is cut.

**Cause.** The node reports through the relay, so the leader counts it as live and leaves it its primaries. But `Eraser::on_command` in src/server/sequencer/eraser.cc sends `AskBoundary` straight to the primary,
and `Boundaries::poll` answers the same way. Nothing tries another way, and no failover follows.

**Previous release.** a4a6fed has it (1 of 1), and there `status --check` passes.

**Fix.** None has been tried yet, so there is no cost. The question and its answer could go through the relay that brings the node's reports. Or a primary that complains of the leader could count as unreachable.

**Test.** The case of this name, which is expected to fail.
