# A fork from C hangs the child's client

**Found by:** A model. It is open.

**How it showed:** One thread made a program's first call over TLS, while another called the C library's `fork`. The child's call outlasted its timeout.

**Why it is open:** A fork [waits for a connecting thread](python-fork-during-a-handshake-hangs-the-child.md) only through Python's hooks.

A fix gave each connecting thread a hook in glibc too, through `ctypes` (c12d2cd2). The case passed. But `subprocess` forks from C as well, and the hooks [aborted the parent](subprocess-beside-handshakes-aborts-the-program.md) and [starved its calls](forks-from-c-starve-a-connecting-thread.md), so it was taken out. Any such hook makes other libraries' forks wait for the interpreter's lock, unless it is compiled code, which the SDK has none of. Even with the hooks, 2 of 973 children hung before their first statement (measured), probably on that lock, where no code of the SDK runs.

**Test:** The case of this name, which is expected to fail.
