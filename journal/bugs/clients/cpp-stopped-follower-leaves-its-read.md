# A C++ follower that stopped left a read waiting

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** By reading, and then in a test: after `visit` had returned false, a blocking read stayed pending for 30 s, in the client and in the
engine.

**Cause:** `for_each_page` fetched ahead even when the next read would wait.

**Fix:** It fetches ahead only what is there, with no wait. A read that waits is sent after `visit`.

**Cost:** A follower that has caught up sends its next read after its `visit`, and no longer beside it (reasoned).

**Test:** `Client.AFollowerThatStopsLeavesNoReadPending` in tests/client/callbacks_test.cc.
