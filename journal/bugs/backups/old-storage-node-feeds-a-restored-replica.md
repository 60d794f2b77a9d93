# An old storage node fed a restored replica

**Found by:** a model following up suspected losses.

**How it showed:** A restore kept one storage node's address, and that node ran on with its old sequencers. A replica that the restored cluster
rebuilt copied its log from there. Once it was the primary, strong reads gave the lost history's records in place of acknowledged ones.

**Cause:** Replicas trust that an epoch and an offset name one entry, but a restore gives both out again. Direct messages between storage loops named
no incarnation. Nor did reports, and a restored metalog still names the boots that ran at the backup, so an old node's lengths could count toward a
cut.

**Fix:** Every message between storage loops ends with a stamp of its sender's incarnation. One function fills it in, and doesn't compile for a
message without one. A loop drops what has another stamp. The leader drops a report whose incarnation its own log doesn't continue.

**Cost:** 4 bytes in each message between loops and 8 in a report. Just after an election by all, a message may be dropped and sent again (reasoned).

**Test:** `AnOldPrimaryPushesNoBatchIntoARestoredFollower` and `OldReplicasReportsOrderNothing` in tests/sim/stories/histories_test.cc.
