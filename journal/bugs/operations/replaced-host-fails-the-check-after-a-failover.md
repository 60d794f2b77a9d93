# After a host was replaced, `status --check` failed under its new sequencer

**Found by:** a model testing the operator's tools.

**How it showed:** A dead host's storage node was replaced, and then its sequencer. Whenever the new sequencer led, the check said that the old storage node had never been added, so the runbook for restarts hung.

**Cause:** [A node counts as never added](../disks/check-misses-a-node-of-the-file.md) unless the sequencer has seen it as a member. The newcomer had read a file that still named the old node, and joined after its removal.

**Fix:** Only a sequencer that was a member when it started judges its file. Keeping removed names in the metalog would be exact, but needs a new format for a warning.

**Cost:** A sequencer that started with an empty folder gives that warning only after its next restart.

**Test:** `Status.OfASequencerThatJoinedLaterNamesNoNodeThatWasRemovedBefore`.
