# Changed pins moved no replica

**Found by:** a model testing the operator's tools.

**How it showed:** Three of six nodes got `pinned_shards = [0]`, and all were restarted. Nothing moved, and `status --check` passed.

**Cause:** Pins only limited where a new replica went.

**Fix:** A replica that a pin rules out leaves, as one on a draining node does.

**Cost:** None (reasoned).

**Test:** `Pins.ThatChangeMoveTheReplicas` in tests/sequencer/moves_test.cc.
