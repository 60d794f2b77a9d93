# A large record with many tags fails shards over for ever

**Open.** Release 0.4.0 has it too.

**Found by.** A model acting as a tester.

**How it shows.** On an idle cluster with links of 100 Mbit/s, one record of 1 MiB with 31 further tags wasn't stored in 40 s. It caused about 130 failovers and 800 MiB of traffic. At 300 Mbit/s it took under a second, and at 20 Mbit/s three tags were enough.

**Cause (partly traced).** The links' copies queue behind each other, so `Failover::diagnose` finds their shards stalled. A failover kills the link, which is then sent and replicated again. Why the doubled timeouts don't end this is unknown.

**Left to try.** Count a transfer that makes progress as no stall. No attempt was made.

**Test.** The case of this name is an expected failure. It depends on the machine's speed.
