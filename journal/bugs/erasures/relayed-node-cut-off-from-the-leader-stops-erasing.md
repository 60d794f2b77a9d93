# Behind a relay, one cut link to the leader stops erasing for a node's shards

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** The cluster keeps working with partial partitions, and with f replicas of each shard failed. An erase "needs the tag's shard to be up", and it is.

**How it showed.** One storage node of three lost its link to the leading sequencer. Appends and reads went on. Erases of the tags whose primary it had timed out for as long as the cut lasted.
`status --check` fails, and names the link. Without a relay the primaries move and erases work.

**How often.** 4 of 4, in small and large clusters. In the control, the link to a follower is cut.

**Cause.** The node reports through the relay, so the leader counts it as live and leaves it its primaries. But `Eraser::on_command` in src/server/sequencer/lifetime/eraser.cc sends `AskBoundary` straight to the primary,
and `Boundaries::poll` answers the same way. Nothing tries another way, and no failover follows.

**Previous release.** a4a6fed has it (1 of 1), and there `status --check` passes.

**Fix.** Once a primary has left a question unanswered for 100 ms, the leader sends further ones also through the relay that last brought its report, until it answers directly again.
The primary answers whoever asked, and a relay passes the answer up as it does reports. A question was always allowed to come twice or late, so the second way needs no new rule.

**Tried in vain**, on paper. Always going through the relay would add a hop to every erasure, and only move the weak link. Moving the primaries of a node that serves well would cost a failover for each.

**Cost.** While the link is cut, the first erase waits for its engine's repeat (reasoned). The question has one more field. Where there are hubs, the hub asks the primary itself, so a primary that is cut off from both it and the leader still can't be asked.

**Test.** The case of this name, and the story `ErasingBehindARelay`, in a small and a large cluster. Both forms failed without the fix.
