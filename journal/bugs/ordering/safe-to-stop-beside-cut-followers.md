# SAFE TO STOP missed cut links that weren't in use

**Found by:** a model testing the operator's tools.

**How it showed:** A shard's two followers couldn't reach each other, or storage reached only the leading sequencer. The primary, or the leader, was marked safe to
stop, and after its stop no append worked.

**Cause:** Followers never talk to each other, so no one complained. And the rule for sequencers went only by their complaints about each other.

**Fix:** A storage loop probes the other replicas of its shards each second. A sequencer that any node of another role fails to reach doesn't count toward
the majority that must remain.

**Cost:** A connection and a probe a second between any two replicas of a shard. One engine that reaches only some sequencers makes the others unsafe to stop (reasoned).

**Test:** The `SafeToStop` stories in tests/sim/stories/progress_test.cc, and the case of this name, also with `--sequencers`.
