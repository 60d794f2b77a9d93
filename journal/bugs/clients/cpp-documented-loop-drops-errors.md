# The documented loop ended before a refused call was told

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** With a record that was too large or a mistyped endpoint, `while (session.pending() > 0) loop.poll(...)` ended at once, and the
callback never ran. In a forked child 252 of 1,000 calls were told.

**Cause:** A call that the client refuses itself takes no slot, and `pending` counted slots.

**Fix:** It counts the refusals that are posted too. The bound `max_pending` still goes by slots.

**Cost:** None (reasoned).

**Test:** `Callbacks.ACallThatTheClientRefusesIsPendingUntilItIsTold` in tests/client/callbacks_test.cc.
