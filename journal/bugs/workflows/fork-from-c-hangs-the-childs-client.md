# A fork from C hangs the child's client

**Found by:** A model. It is among [the limits](../../../docs/limits.md#clients).

**How it showed:** One thread made a program's first call over TLS, while another called the C library's `fork`. The child's call outlasted its timeout.

**Why it stays:** A fork [waits for a connecting thread](python-fork-during-a-handshake-hangs-the-child.md) only through Python's hooks.

A fix gave each connecting thread a hook in glibc too, through `ctypes` (c12d2cd2). The case passed. But `subprocess` forks from C as well, and the hooks [aborted the parent](../cancels/subprocess-beside-handshakes-aborts-the-program.md) and [starved its calls](../quotas/forks-from-c-starve-a-connecting-thread.md), so it was taken out. Any such hook makes other libraries' forks wait for the interpreter's lock, unless it is compiled code, which the SDK has none of. Even with the hooks, 2 of 973 children hung before their first statement (measured), probably on that lock, where no code of the SDK runs.

**Tried without hooks:** The SDK already notices a new process ID at each call, but can't free a lock inside OpenSSL. So OpenSSL was made to set itself up before any thread began: a context, the CA file and a first step of a handshake, for 2.5 ms. Of children that were forked within 5 ms of a first call, 45 of 122 had no answer after 1.5 s without that, and 39 of 521 with it (measured once, on a busy machine). It makes the hang rarer and doesn't end it, so it wasn't kept.

A child can tell that its parent was inside OpenSSL, and every one that hung was such a child. Refusing its calls would turn the hang into an error, but 218 of those 302 children were answered, and would then fail too.

**Left to try:** Such a child could leave its TLS and lookups to a new process. That wouldn't help one that hangs on the interpreter's lock.

**Without the SDK:** The same program with only `ssl.create_default_context` in its thread and its child hung in 19 of 30 children (measured once).

**Test:** The case of this name. With `--safe` its C code calls CPython's hooks, and it passes.
