# Calls that shared an `AbortSignal` took quadratic time

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** Starting 60,000 appends with one signal blocked the event loop for 15 to 20 s, and Node warned of a leak from 11 calls on.

**Cause:** Each call added a listener, and Node walks a signal's whole list for that.

**Fix:** A client has one listener for each signal, with the set of its calls.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js counts the listeners.
