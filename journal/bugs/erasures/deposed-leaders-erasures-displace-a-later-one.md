# A deposed leader's erasures displaced a later one in a restore

**Found by:** A model acting as tester.

**How it showed:** A leader died with 64 uncommitted erasures, and the next one acknowledged another. After a restore on the same hosts, that one's data was back.

**Cause:** Each host wrote one entry for each erasure that it found, and the longest log won. That took the lists for prefixes of each other, which only their committed parts are.

**Fix:** A committed erasure now counts for two entries, and all others together for one. An acknowledged erasure could look uncommitted on every disk, so the leader follows it with an empty entry, and answers once that is committed.

**Rejected, by reasoning:** Writing the entries under the old log's last term. A host that joins the restore late could then win an election against the restored cluster's own entries.

**Cost (reasoned):** An erasure takes a second round among the sequencers, beside its wait for a replica.

**Not covered:** At cluster version 1 there is no empty entry. If the only later erasure is also the metalog's last entry, it ties with the deposed leader's, and may lose.

**Test:** `LaterErasuresOfADeposedLeader.*`, and the case of this name.
