# A new engine joins an old cluster that still runs (no breach)

**Found by:** a model reading [its own fix](../backups/old-node-sends-restored-nodes-to-the-old-sequencers.md), and then tried on real processes.

**How it showed:** The restored cluster's file named a host of the old one, which ran on. An engine that started while the new sequencers were down served the old log.
A caller with a mark of the restored log got `restored`.

**Cause:** The engine has seen nothing. A node of its file, with the cluster's ID and secret, names other sequencers, just as after they have all been replaced.

**Fix:** None, since no promise is broken. The manual says to "stop every node" for a restore, and that hosts which are still running "carry on". The engine
serves that one history, and no client mixes the two.

**Cost:** None.

**Test:** The case of this name.
