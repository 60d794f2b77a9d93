# `member add` was done before any replica had moved

**Found by:** `operations.members`, which failed in 1 of 14 runs under stalls, and then a model that audited the tests.

**How it showed:** With an old storage node paused, the command exited with 0 while the new node had no replica.

**Cause:** A shard with a silent replica is left out of the balance, and the command took "nothing can move now" for "nothing is left to move".

**Fix:** The command also waits for each storage node that isn't draining and has been silent for less than `rebuild_after`, or a minute if that is less. With the default, its replicas are then rebuilt, which the command awaits too. Waiting for the whole of a long `rebuild_after` was rejected: the manual has operators add a host and then remove the lost one, and the first command would block for a day.

The first version also waited for a node whose process had ended, and two stories that replace a crashed node then failed. So a closed connection ends the wait, and the command says that this node's shards are still to be balanced.

**Cost:** Adding a node just after another's host has gone silent takes up to a minute longer.

**Test:** `Storage.IsNotAddedBeforeItHasItsShareThoughAnOldNodeIsSilent` and `Storage.IsAddedBesideANodeThatStaysAway`.
