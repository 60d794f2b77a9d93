# A relay that was cut off from storage stopped its engines

**Found by:** a model testing the sequencers and relays.

**How it showed:** The only relay lost its links to the storage nodes. No append or read by tag succeeded, and every `/healthz` was 200.

**Cause:** It went on streaming the metalog, so its engines never went direct.

**Fix:** A relay that fails to connect to every replica of most shards stops serving, gives no fences, and fails `/healthz`. It can't tell a dead
shard from one that only it can't reach, and one dead shard must not send all engines past their relays. So a relay that is cut off from a few shards
still serves, and those rely on its engines' spare relay.

**Cost:** Engines served again after 5 s (measured on real processes).

**Test:** `OneRelay.ThatIsCutOffFromStorageIsPassedBy` in tests/sim/stories/progress_test.cc.
