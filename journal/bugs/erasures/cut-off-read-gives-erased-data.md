# A read with `upto` gave erased data

**Found by.** A model. The promises left it out.

**How it showed.** An engine and a replica that were cut off from the sequencers answered a read with `upto`, though an erasure had returned meanwhile.

**Cause.** Such a read took no fence, and both nodes hear the same whether or not the erasure has happened.

**Fix.** From cluster version 2 on it takes a fence, beside its fetch. If none comes, the engine asks every storage loop whether it knows of a further erasure or a newer list of members. The leader answers an erasure only once a replica has applied it, so one of the loops would say so.
A replica on a node that the engine doesn't know of got its copy from a known one, which then tells of the new member. That rests on the source having heard of the node that it copied to, which isn't enforced. To miss it, every storage node must be cut off from the sequencers from before that node joined (reasoned).

**Tried in vain.** A fence alone passed the case, but then no record at all could be read while the sequencers were down, and three stories failed.
A majority of each shard in place of all loops was rejected on paper: a shard can be rebuilt from one replica, and its old majority would then vouch for data that the new one has erased.

**Cost (reasoned).** A read with `upto` shares a fence round, which a scan waits for before it fetches. During an election it waits 100 ms longer. While the sequencers are down, it is refused if a storage node is down or has restarted, or if the cluster is large. An erasure takes one more report, which its shard's replicas send at once. There are two new messages.

**The last host of three reads nothing.** A model acting as tester showed that on real processes, with nothing ever erased, and 0.4.0 served such reads. No program can have both: that host hears the same whether the other two are dead, or are cut off and have acknowledged an erasure. Only an erasure that waits for every host would tell them apart.
With one host lost and another's sequencer restarted, reads are refused too. A majority would serve those, with the risk above.

**Test.** The stories `ErasingCutOff.*`, and the case of this name.
