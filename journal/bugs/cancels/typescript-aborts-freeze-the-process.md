# Many aborts froze a TypeScript process

**Found by:** a model testing the clients and HTTP.

**How it showed:** Aborting 12,000 calls, each with its own signal, blocked the event loop for over 4 s, and 40,000 for 82 s.

**Cause:** Each abort searched all pending calls for those with its signal.

**Fix:** An operation knows its engine and its attempt's number, so an abort removes it directly.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js requires that an abort walks no table.
