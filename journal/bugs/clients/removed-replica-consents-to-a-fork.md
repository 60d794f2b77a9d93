# A replica that had been replaced consented to a fork

**Found by:** a model reading its own fix, and another that showed it on real processes.

**How it showed:** A dead storage node was replaced, and the cluster grew from one sequencer to three. After a power cut the first sequencer and one replica came back
with old disks, and the replaced node's host booted too. The tail went back from 30 to 10, and 11 was given out again.

**Cause:** [Consent](stopped-replica-consents-to-a-fork.md) counts the replicas that the old disk names. A growth waits for today's members, and a node that was
removed while it was down has recorded nothing.

**Fix:** If the sequencer's file names sequencers that its disk lacks, only replicas that the file names count. If the file is as old as the disk,
[the bug remains](old-hosts-with-a-removed-replica-fork-the-log.md).

**Cost:** One or two sequencers whose file names a further one, and lacks most of the storage nodes, lead only once it is put right. `status` says so (reasoned).

**Test:** `OneSequencer.GetsNoConsentFromANodeThatWasReplacedWhileItWasDown` in tests/sim/stories/histories_test.cc, and the case of this name.
