# Restoring a whole host late stops its sequencer

This case has the steps that [the manual used to give](restoring-a-halted-storage-nodes-host-stops-its-sequencer.md), and that file has its account.

It ended when [each restore got its own identity](../../restore-identity.md).
