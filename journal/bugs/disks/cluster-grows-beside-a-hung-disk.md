# A cluster grew from one sequencer beside a hung disk

**Found by:** a model testing the operator's tools, by reading. It was then shown on real processes.

**How it showed:** While a storage node's disk hung, `member add` made a second sequencer a member, and only then waited for that node. After a power cut it would have
[consented to a fork](../clients/stopped-replica-consents-to-a-fork.md), which wasn't run.

**Cause:** Before the change, the leader asked only that every storage node be up. An idle loop doesn't notice that its disk hangs.

**Fix:** Every storage loop must first have saved an anchor with an entry of the last 5 s. A disk that stops after that is still waited for, but only once the change is made.

**Cost:** Adding a sequencer to one or two takes up to a second longer (reasoned).

**Test:** `OneSequencer.GrowsOnlyOnceEveryStorageNodeCanRecordThat` in tests/sim/stories/histories_test.cc, and the case of this name.
