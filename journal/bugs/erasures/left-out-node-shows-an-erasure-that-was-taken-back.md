# A left-out node showed an erasure that a restore had taken back

**Found by:** a model reading its own fixes for restores, and then shown on real processes.

**How it showed:** A replica caught up on a record that had been backed up and then erased, while it couldn't save its anchor. It was left out of a restore,
didn't halt, and answered that the restored record was erased.

**Cause:** A purge [waits for the anchor](../workflows/unrestored-node-serves-the-lost-history.md). But a batch from a peer was redacted and written at once, so the disk
reflected an entry of the metalog that its anchor lacked.

**Fix:** A batch from a peer, for the log's end or for a repair, is refused while it has an entry that only such an erasure covers. The anchor is then saved
at once, and the replica asks again.

**Cost:** Such a batch waits for one save of the anchor and one more request (reasoned).

**Tried in vain:** On paper, waiting until the anchor has every erasure, or the tag's newest: a steady stream of erasures would keep a replica from ever
catching up.

**Test:** `LeftOut.ItServesNoErasureThatItMetWhileCatchingUp`, and the case of this name.
