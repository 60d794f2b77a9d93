# Records aged while only the relays reached storage

**Found by:** a model testing the operator's tools.

**How it showed:** The engines were cut off from storage and the relays for longer than `retention.age`. Every call failed, and the whole log was trimmed.

**Cause:** A replica counted as getting requests if any engine or relay reached it, and a relay has no requests of its own.

**Fix:** Relays count only while some engine goes through one. And an engine that leaves the relays probes every storage loop, as it does in a
cluster without any, since an idle one would otherwise pass for one that reaches them. In a large cluster it probes only the first shard's replicas.

**Cost:** Those probes' connections (reasoned).

**Test:** `AgeingWithRelays.StopsWhileOnlyThoseReachStorage` in tests/sim/stories/progress_test.cc, and the case of this name.
