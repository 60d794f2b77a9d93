# The old host of a moved sequencer halted the real one

**Found by:** a model testing the operator's tools.

**How it showed:** The only sequencer had moved, and its old host booted. That process ran on, and at its next restart the real one halted as the twin.

**Cause:** It asks a storage node where the metalog has the sequencer, and [was told that node's old file](../operations/seed-hands-out-its-old-addresses.md). No release had this bug.

**Fix:** The storage node names both endpoints, and the sequencer takes the metalog's.

**Cost:** None (reasoned).

**Test:** The case of this name.
