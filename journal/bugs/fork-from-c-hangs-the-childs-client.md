# A fork from C hung the child's client

**Found by:** A model.

**How it showed:** One thread made a program's first call over TLS, while another called the C library's `fork`. The child's call outlasted its timeout.

**Cause:** A fork [waited for a connecting thread](python-fork-during-a-handshake-hangs-the-child.md) only through Python's hooks.

**Fix:** While a thread is in a lookup or in OpenSSL, it also has a hook in the C library. It removes that afterwards, so that other libraries' forks don't otherwise need the interpreter's lock.

**Limit:** It needs `ctypes` and glibc 2.36. Earlier ones keep a lock during a hook, so two forks could deadlock the parent (reasoned), and other C libraries can't remove a hook. A fork from C also doesn't wait for a lookup's thread that has left the resolver and is exiting.

**Test:** The case of this name, and `test_every_kind_of_fork_waits_for_a_lookup` in `tests/sdk/test_forks.py`.
