# Behind a relay, engines that are cut off from the leader alone take no command

**Found by** a model testing the core, which cut one kind of link after another for 20 s and tried every operation.

**Promise broken.** The cluster keeps working with partial partitions, and with a minority of the sequencers failed.

**How it showed.** All engines lost their links to the leader, and reached everything else. Appends and reads went on through the relay, and `/healthz` gave 200. Trims, erases and `status` timed out
for as long as the cut lasted. `metalog member` takes the same way. Without a relay [the lead moves](../ordering/engines-cut-off-from-the-leader-only.md), and they work.

**How often.** 3 of 3, in small and large clusters. In the control, the links to a follower are cut.

**Cause.** `Commands::send` in src/server/engine/commands.cc sends straight to each sequencer, and only the leader answers. `Leader::resign_if_cut_off` keeps the lead,
since the relay brings the engines' presences, and an engine that has a relay seeks no leader.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** The lead moves, by [the same rule as for an engine that reaches no storage](../ordering/leader-keeps-the-lead-for-a-useless-engine.md). An engine that is cut off from the leader while another isn't still takes no command.

**Cost.** One change of the lead, where appends went on before (reasoned).

**Test.** `CutOffEnginesBehindARelay.GetAnotherLeaderForTheirCommands`, and the case of this name.
