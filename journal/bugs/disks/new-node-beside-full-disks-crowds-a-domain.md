# A node that is added beside full disks puts two replicas in one domain

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** docs/configuration.md: "A shard's replicas are spread over domains."

**Harm.** Adding a node is what an operator does when disks fill. Half of the shards lose their replica in a sound domain, and get two of three in one. `member add` reports success,
and `status` doesn't mention it. While the disks are full it can't be undone, since a full node takes no replica. A trim repairs it (seen). The loss of that domain then takes f+1 replicas of those shards.

**How often.** 3 of 3, 3 of 6 shards each time. The control, with room, is right.

**Cause.** 3a41574, src/server/sequencer/placement/mover.cc:162-168: when no replica has to go, the first full one is the victim, and `placement_.best_removal` isn't asked. It should choose among the full ones by domain.

**Previous release.** No: a4a6fed is right (1 of 1). This is a regression.

**Fix.** `Placement::best_removal` chooses again, by domain first, then a full replica, and then by load.

**Cost.** A full replica stays if dropping it would crowd a domain, so its shard stays under-replicated until a trim (reasoned).

**Test.** `AFullNode.KeepsItsReplicasIfANewNodeSharesAnothersDomain`, and the case of this name.
