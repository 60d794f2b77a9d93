# A busy C++ client on TLS stayed with a paused engine

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** With 600 reads every 0.4 s, all 15,600 reads of a pause of 20 s timed out beside a healthy second engine. On plain TCP the client
moved after 1.2 s.

**Cause:** A partial write counted as a sign of life. TLS writes at most 16 KiB at a time, so every larger write was partial, though it only reached
the client's own kernel.

**Fix:** Only bytes from the peer count. An engine that is taking a long request in says so with `Progress`. The SDKs go by a backlog that shrinks,
which takes a full socket, and so were right.

**Cost:** None (reasoned). The tests of slow links pass as before.

**Test:** `Connection.AWriteToAPausedPeerIsNoSignOfLife` in tests/client/callbacks_test.cc.
