# A follower stayed for a minute on an engine that was cut off

**Found by:** a model testing the clients and HTTP.

**How it showed:** With a healthy second endpoint, a new record reached the followers of all clients only after about 60 s.

**Cause:** That of [blocking-read-sleeps-on-a-cut-off-engine](../dispatcher/blocking-read-sleeps-on-a-cut-off-engine.md): one read slept for 30 s, and the next
waited as long for its fence.

**Fix:** The same, in the engine. The record now came after 1.8 s (measured once).

**Cost:** See there.

**Test:** The `StuckReads` stories that are named there.
