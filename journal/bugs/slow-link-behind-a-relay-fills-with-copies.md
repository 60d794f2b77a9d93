# A slow link behind a relay carries copies (open)

**Found by:** a model auditing the journal, and then tried on real processes.

**How it showed:** At 4 Mbit/s, an append of 1 MB through a relay took 2.2 s. A read of it from replicas behind such links took 19 s, where 2 s would do. Small appends
worked again 0.1 to 20 s after the append, and later than 10 s in four runs of seven. After the read it was 0.4 s (measured once). The relay's fences shared its slow link in that append.

**Cause:** An engine sees only its own connection, so it asks again while the answer is on its way.

**Fix:** None was tried. A relay could drop a repeat while the replica is still receiving the first copy. Repeats come from a budget, a connection's backlog is bounded, and the first copy gets through. So the call ends, and the delay with it.

The same audit noted that slow leaders and relays cause needless failovers. By reading, those end too: each doubles the shard's timeouts, and a slow leader
loses the lead. That wasn't run on real processes.

**Cost:** None.

**Test:** The case of this name, also with `--read`. It is expected to fail.
