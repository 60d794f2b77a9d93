# A callback that threw broke the session's other calls

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A program caught a callback's exception around `Loop::poll`, and went on. Another append was told `not_applied` and was in the log,
and a call with a timeout of 1 s had no callback after 8 s.

**Cause:** The exception left the loops over lost calls, expired calls and one read's answers halfway. The rest stayed in flight on no connection, and
the alarm was not set again.

**Fix:** One function calls every callback. It catches the exception, and throws it again from a handler of its own, when the session is whole. Until
then the call counts as pending.

**Cost:** None (reasoned).

**Test:** `ThrowingCallbacks.*` in tests/client/callbacks_test.cc.
