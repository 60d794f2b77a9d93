# A child that is forked while its C++ client connects hangs (open)

**Found by:** A model testing the C++ client.

**Promise:** A child makes its own connections with the same `Client`, also if operations were pending.

**How it shows:** A program started its first `append_async`, and forked within 3 ms. Over TLS, 7 of 169 children hung past every timeout. With `localhost` as the endpoint, 14 of 239 timed out, and a second call does no better. With a plain address all 4,841 were answered. So were some 700 that were forked from a client that had long been in use.

**Cause:** The client's own threads hold a lock of a library at the fork, and nobody frees it in the child. A debugger showed the child's worker in OpenSSL's `CRYPTO_THREAD_write_lock`, and its lookups in glibc's lock on the resolver's configuration.

**Earlier code:** a4a6fed has it too.

**Fix and cost:** None has been tried. A handler before the fork could wait until the worker is outside OpenSSL. It can't wait for every lookup, which may take seconds.

**Test:** The case of this name, which is expected to fail.
