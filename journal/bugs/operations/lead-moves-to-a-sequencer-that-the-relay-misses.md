# The lead moves to a sequencer that the relay misses, and nothing is served

**Found by** a model that tried to break [the fix for engines behind a relay](../lifetime/relayed-engines-cut-off-from-the-leader-cannot-trim.md), 39796328, by cutting links.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it showed.** A relay is cut off from one follower, and the engines reach only the relay and that follower. The leader, which was serving them through the relay, hands the lead to that follower.
From then on no append or strong read works (3 of 3 runs). The control, in which the engines reach no sequencer at all, keeps serving.

The same rule makes the lead flap. In each of these, with a relay, the engines are cut off from the leader (measured for 12 s, once each):

| further cuts | changes of the lead | calls |
| --- | --- | --- |
| a follower from the relay and from storage | 8, until the third sequencer happened to win | some time out after 1 s |
| the relay from both followers, and the engines from storage | 8 | no append works, though all did before the fix |
| a follower from its peers, and the engines from the other follower | 12 | appends and reads work |

**Cause** (by reading). `Leader::sought_by_engines` takes the first sequencer that some engine has no complaint about. It doesn't ask whether relays and storage reach that one, or whether it can lead.
If it can't, `pass_the_lead` takes any other, and an heir's patience never doubles. The new leader stays, because only the relay seeks another, and that doesn't count.

**Previous release.** a4a6fed keeps its leader and serves appends and reads, as does the fix's parent. Only trims time out there.

**Fix.** A leader that hears of any engine gives way for the engines' sake only to a sequencer that no relay, storage loop or sequencer complains of. That ends the outage, and the first and third flaps. The second has [another cause](../ordering/lead-flaps-beside-a-relay-without-fences.md).

**Cost.** If every other sequencer is missed by some node, the engines' trims and erases wait until a link is mended, as in a4a6fed.

**Test.** `CutOffEnginesBehindARelay.KeepTheirLeaderIfTheRelayMissesTheOnlySequencerThatTheyReach`, which fails without the fix, and the case of this name.
