# Clients kept returning to an engine that reached no storage

**Found by:** a model testing the clients and HTTP.

**How it showed:** The first of two engines reached only the sequencers. 10 of 20 appends took over 0.8 s, and it never got better.

**Cause:** A suspect is tried with a read of the tail, which needs no storage. Passing it also reset the backoff, which was at most 0.5 s anyway.

**Fix:** Only a call that is served resets the count of failures. An engine that has wasted a call's time rests for twice that time, counting at most
the silence limit, and for twice as long with each further failure, up to 64 times. A suspect that is connected is still used if there is no other.

**Cost:** After an outage, a client may stay with a further engine for up to a minute. An engine without storage still delays a call about once a
minute (reasoned). Reads of the tail [undid the fix](engine-without-storage-is-kept-for-its-tail.md) at first.

**Test:** `Retry.StaysAwayFromAnEngineThatPassesTrialsAndWastesTime` in tests/client/retry_test.cc, and tests/sdk/test_leaving_engines.py.
