# A child that is forked during a Python program's first call hangs

**Found by:** A model that looked for [the C++ client's mistake](cpp-fork-while-connecting-hangs-the-child.md) elsewhere.

**Promise:** After a fork, the child makes its own connections.

**How it shows:** One thread made the program's first call, and another forked within 4 ms. Under Python 3.11, most children's calls hung past their timeout. With a host name they failed instead.

**Cause:** The first `getaddrinfo` imports `encodings.idna`, even for a numeric address (`_resolve` in `_socket.py`). The child's stack showed it waiting for that module's import lock, which the lost thread holds.

**Fix.** The SDK imports that module itself. A fork during another thread's lookup of a name or TLS handshake may still inherit [a library's lock](cpp-fork-while-connecting-hangs-the-child.md). That wasn't tried in Python.

**Cost.** About a millisecond at import, which the first call used to pay (reasoned).

**Test.** The case of this name, which failed before.
