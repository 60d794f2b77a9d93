# A leader that the only relay misses keeps the lead

**Found by** a model that tested the fix of [the lead's move to such a sequencer](../operations/lead-moves-to-a-sequencer-that-the-relay-misses.md), with the cuts in the other order.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it showed.** The engines reach only the relay and the leader, and then the relay loses the leader. No engine serves for 30 s, though another leader would do (2 of 3 runs, and in the third the lead moved). The control passes.
Since 39796328, engines that reach only one sequencer draw the lead to it, so it needn't have led before.

**Cause** (by reading). `Leader::resign_if_cut_off` finds an heir only among the sequencers that storage loops or engines seek. Here only the relay seeks one, and no engine with a way to storage is heard.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** A leader that suits none of the engines that it hears, and finds no heir for them, yields to a sequencer that a relay seeks. The relay must be unheard by the leader, missed by no node, and seek a majority of the sequencers. As for any such heir, only engines may miss it.

**Tried in vain.** At first any unheard relay that some engine reached counted. If it also missed storage, the heir heard no engine and gave the lead back: 11 changes in 12 s. If it missed a follower too, there were 4.
With the conditions above the first kept its leader (1 run), and so did the second in 3 of 4 runs, as it did without the fix (all measured). Two relays, or a follower cut off from storage, brought no flap.

**Cost.** The engines now miss the leader, so their trims and erases wait until a link is mended. Before, trims were all that worked (measured). A relay that the leader hears of as missed by some node still draws no lead (reasoned).

**Test.** `CutOffEnginesBehindARelay.GetAnotherLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach`, and the case of this name.
