# A client kept an engine without storage, since that served its tail reads

**Found by.** the model that fixed [the return to such an engine](client-returns-to-engine-without-storage.md), by reading. A script then showed it.

**How it showed.** The first of two engines reached only the sequencers. A client that also read the tail lost a second on 20 of 20 appends.

**Cause.** A client keeps an engine that has served some call since a refused one was sent, since the trouble may be one shard's. Any call that needed the sequencers counted, and also reset the engine's backoff.

**Fix.** In all three clients, only an append or a strong read of a tag counts. 1 of 20 appends is slow now (measured).

**Cost.** A client that only scans never resets an engine's backoff, and so may stay with a further engine for up to a minute after a failure (reasoned).

**Test.** `Retry.DoesSoThoughThatEngineServesReadsOfTheTail`, and `test_an_engine_that_passes_trials_and_wastes_time_rests_ever_longer` in `tests/sdk/test_leaving_engines.py`.
