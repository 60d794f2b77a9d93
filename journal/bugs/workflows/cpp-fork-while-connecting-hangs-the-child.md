# A child that is forked while its C++ client connects hangs

**Found by:** A model testing the C++ client.

**Promise:** A child makes its own connections with the same `Client`, also if operations were pending.

**How it shows:** A program started its first `append_async`, and forked within 3 ms. Over TLS, 7 of 169 children hung past every timeout. With `localhost` as the endpoint, 14 of 239 timed out, and a second call does no better. With a plain address all 4,841 were answered. So were some 700 that were forked from a client that had long been in use.

**Cause:** The client's own threads hold a lock of a library at the fork, and nobody frees it in the child. A debugger showed the child's worker in OpenSSL's `CRYPTO_THREAD_write_lock`, and its lookups in glibc's lock on the resolver's configuration.

**Earlier code:** a4a6fed has it too.

**Fix:** `ForkDelay` keeps a fork apart from a lookup, the loading of the CA file, the making of a TLS session and each step of its handshake. Whichever comes second waits. No callback runs in those stretches, so a fork from one doesn't wait for itself. Each wait ends after 2 s, so none can deadlock, whatever other handlers of the fork lock. A lookup runs in a thread of its own within the stretch, since glibc takes the resolver's lock again as that thread ends (from memory of its source).

**Rejected, by reasoning:** A mutex that is held across the fork can deadlock with another library's handler. A stretch for the whole handshake would make a session's own thread wait for itself.

**What is left (reasoned):** A lookup that has taken over 2 s is no longer waited for, and takes the lock for a moment as it ends. The closing of a TLS connection isn't covered, nor is the program's own use of those libraries.

**Cost (reasoned):** A fork waits for the lookups under way, for up to 2 s while a name server is silent. A lookup starts two threads. Requests on an open connection pay nothing.

**Test:** The case of this name, which failed before, `Fork.WaitsForAThreadThatIsInALibrary` and `Fork.GoesOnBesideALookupThatNeverEnds`.
