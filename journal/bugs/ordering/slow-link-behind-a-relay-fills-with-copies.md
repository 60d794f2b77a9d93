# A slow link behind a relay carries copies

**Found by:** a model auditing the journal, and then tried on real processes.

**How it showed:** At 4 Mbit/s, an append of 1 MB through a relay took 2.2 s. A read of it from replicas behind such links took 19 s, where 2 s would do. Small appends
worked again 0.1 to 20 s after the append, and later than 10 s in four runs of seven. After the read it was 0.4 s (measured once). The relay's fences shared its slow link in that append.

**Cause:** An engine sees only its own connection, so it asks again while the answer is on its way.

A read had a second cause. After 300 ms of silence the engine took the shard for dead, gave its permit for a large page back and began afresh. So it had no use for the answer that then came.

**Fix:** A relay notes each large append, and each fetch of a large page, until its answer passes. It drops a repeat to the same replica while a slow message is crossing that connection, which its driver already knew.
For a fetch it answers `kQueued`, so the engine stays. After 5 s a repeat passes anyway, since other messages may keep the link busy.

**Tried in vain:** Dropping repeats without an answer. That cured the append, and the read still took 13.9 s.

The same audit noted that slow leaders and relays cause needless failovers. By reading, those end too: each doubles the shard's timeouts, and a slow leader
loses the lead. That wasn't run on real processes.

**Cost:** The read now takes 2.1 s, and small appends work 4.3 s after the large append (measured, one run each). A large request that is lost beyond a busy slow link is repeated after up to 5 s (reasoned).
Each replica that was asked still sends the answer once.

**Test:** The `SlowLinksBehindARelay` stories, seen to fail without the fix, and the case of this name, also with `--read`.
