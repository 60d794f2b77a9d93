# Retries in an outage filled a quota

**Found by:** A model acting as tester, on the real programs.

**How it showed:** A tenant appended 200 kB with one ID while its shard was down for 30 s. Its quota then counted 1,367 KiB, and refused every append until a trim.

**Cause:** An engine charged each attempt that it had sent and whose caller had gone. Charging none would let short timeouts escape the quota.

**Fix:** The engine keeps such an attempt's token, and charges it if a primary says that it has appended it and the metalog orders that. An attempt that gets no answer is free if its epochs have ordered nothing since. Otherwise it is charged after five seconds, once for all its repeats on that loop.

Two other ways were rejected on paper. Counting at the primary is exact, but needs a new report, and can't tell a tenant's bytes after a failover. Looking the ID up finds the record on every engine that tried, and can't know when a miss is final.

It changes no format or message. A trim gives the bytes back by the time of their report, as before. A restore ends the epochs, and a stopping engine charges what is still open.

**Cost:** An engine loop keeps up to 16,384 attempts, and charges further ones at once. One that is cut off from a shard that serves others still charges appends that weren't stored. A crash loses the open ones, as it does those in flight.

**Test:** `WithThePrimary/QuotasInAnOutage.CountOnlyWhatIsStoredAfterAPause/*`, and the case of this name.
