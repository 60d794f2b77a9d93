# A name stayed with an address whose engine reached no storage

**Found by.** A model acting as a tester.

**How it showed.** An endpoint's name had two addresses, and every append failed beside a healthy engine.

**Cause.** A client left an address only if its trial failed, and a trial needs only the sequencers.

**Fix.** In all three clients, an address that has said `unavailable` a second time, with no call served between, fails its next trial.

**Cost.** The first two calls still fail. A client that uses only a dead shard connects anew after each timeout.

**Test.** `test_an_address_whose_engine_is_paused_or_cut_off_is_left` in tests/sdk/test_leaving_engines.py, and its twin in tests/client/slowness_test.cc.
