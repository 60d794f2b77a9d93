# A relay that was cut off from one shard hid it from its engines

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** The only relay couldn't reach the replicas of one shard of three. That shard took no append and no read for 20 s, though the engines could reach it,
and the relay passed its health check.

**Cause:** A relay stops serving only when it misses most shards, because a shard that is really down must not send every engine past it. A late request tried
only the spare relay.

**Fix:** A request's every eighth timeout sends it straight to the replica, while a relay serves the engine. A relay fails its health check if it misses any shard.

In a large cluster it is every sixteenth, so that a short overload doesn't have hundreds of engines dial the replicas.

**Cost:** Each call to such a shard waits for eight timeouts, which is up to 1.6 s, or twice that in a large cluster. While a shard is down, the relays are unhealthy too (reasoned).

**Tried in vain:** Going straight also when no relay serves. That defeated the restraint by which a crowd of engines leaves dead relays bit by bit, as its story showed.

**Test:** `RelaysCutOffFromOneShard` in tests/sim/stories/progress_test.cc, and the case of this name, also with `--two`.
