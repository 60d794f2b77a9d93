# An empty chunked answer in pieces ended every engine in turn

**Found by:** a model testing the clients.

**How it showed:** A function's valid, empty, chunked answer whose last bytes arrived one by one aborted the calling engine, and then its successor.

**Cause:** The assertion of [chunked requests](chunked-request-aborts-any-node.md), on the calling side.

**Fix:** Answers go through the same `GuardedParser`.

**Cost:** None.

**Test:** `http_pieces_fuzzer`, which gives that answer cut at every byte.
