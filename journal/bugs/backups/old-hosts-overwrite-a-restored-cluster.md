# Old hosts overwrote a restored cluster's metalog

**Found by:** a model testing the operator's tools.

**How it showed:** Hosts B and C of three were frozen, and the backup was restored onto A and two new hosts, which acknowledged 20 records. B and C
woke while A restarted. A took their leader's snapshot over its own committed entries, and later passed it on. No copy of the new metalog was left.

**Cause:** A snapshot was checked only for the founding, which a restore keeps. Votes compared only terms and lengths, which mean nothing between two
histories.

**Fix:** Every message between sequencers carries the sender's *lineage*: its incarnation, where that began, and its commit index. Whoever is further
on can always tell whether the two have parted, and the other can too unless the incarnation began past its end. A message of another history changes
no term, casts no vote and brings no entry. In the case that it can't tell at first, a follower finds out from the snapshot or the hash chain, and
shuns that incarnation from then on, so the old leader costs it one election.

A voter goes on with its own cluster. Only a learner that a foreign leader addresses still halts, since its disk has just come back and that reveals a
partial restore. Likewise an engine, relay or storage loop that is being served no longer halts on the word of one other sequencer: it asks for a
fence.

The halted storage node's message, and the manual, advised emptying folders that could be the last copy. They now say to keep them or set them aside.

**Cost:** 24 bytes in each message between sequencers, and a change of that protocol (reasoned). Sequencers of two histories no longer elect anyone,
and say why.

**Test:** `AnOldLeaderNeitherOverwritesNorHaltsRestoredVoters`, `SequencersOfTwoElectNoOneAndSayWhy` and `OneOldSequencersWordHaltsNoNodeThatIsServed`
in tests/sim/stories/histories_test.cc.
