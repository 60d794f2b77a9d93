# A replica that had been stopped consented to a fork

**Found by:** a model trying to break the fixes for failed reads and old disks.

**How it showed:** A cluster grew from one sequencer while a storage node was stopped. After a power cut that node, the first sequencer's old disk and
one old storage disk started first. The tail went back from 30 to 10.

**Cause:** [Consent](first-sequencer-forks-after-a-power-cut.md) relied on one of f+1 replicas having a current disk. But a current disk whose node
was down hasn't seen the growth either. Nor does a loop know anything that can't read its anchor, and it consented too.

**Fix:** A sequencer is added to one or two only while every storage node is up, and `member add` is done only once all their anchors have that entry.
A loop that can't read its anchor gives no consent.

A storage node that was removed before the growth has never seen it. That is [another bug](removed-replica-consents-to-a-fork.md).

**Cost:** With one or two sequencers, a dead storage node must be started or replaced before a sequencer can be added. 8 bytes in a report (reasoned).

**Test:** `GrowsOnlyOnceEveryStorageNodeCanRecordThat` and `GetsNoConsentFromLoopsThatCannotReadTheirAnchors` in tests/sim/stories/histories_test.cc.
