# Moving the only sequencer stopped the cluster

**Found by:** a model testing the operator's tools.

**How it showed:** It got a new address by the documented steps. Nothing was served, and `member add` never ended.

**Cause:** The other nodes knew only its old address, and the command that brings the new one needs an engine that reaches it.

**Fix:** A sequencer whose file gives it another address than the metalog dials the storage nodes and relays, unless it follows a leader. If it leads
and hears no engine, it commits the new address itself. Engines learn that from the storage nodes.

**Cost:** None (reasoned).

**Test:** `test_the_only_sequencer_can_move` in tests/operations/test_status.py.
