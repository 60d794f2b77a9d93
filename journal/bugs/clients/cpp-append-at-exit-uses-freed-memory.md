# An append at a thread's end stored other data

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A thread that had appended before appended again from `atexit`, or from the destructor of a static or a `thread_local`. Of 158 such
programs, 36 were acknowledged with other data than they gave, and 64 crashed.

**Cause:** Records were encoded in a `thread_local` buffer, which is destroyed before those run. `malloc` then gave its block to the message as well.

**Fix:** Records are encoded straight into the message. The client has no `thread_local` left.

**Cost:** None: it saves a copy (reasoned).

**Test:** `Client.AppendsWhatItIsGivenWhileAThreadEnds` in tests/client/callbacks_test.cc.
