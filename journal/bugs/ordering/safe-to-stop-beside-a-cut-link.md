# The leader was safe to stop though its followers couldn't reach each other

**Found by:** a model testing the operator's tools.

**How it showed:** `status --check` passed. After the leader was stopped, no other could be elected.

**Cause:** Followers talk only to the leader, so no one tried the link between them.

**Fix:** Sequencers probe each other, and tell the leader whom they haven't heard for 2 s. `status` shows that, and a sequencer is safe to stop only
if another voter reaches a majority without it. A storage node is safe to stop only beside replicas that no one fails to reach.

**Cost:** Four small messages a second between each two sequencers (reasoned).

**Test:** `SafeToStop.IsNoLeaderWhoseFollowersCannotReachEachOther` in tests/sequencer/working_test.cc.
