# A fork from C hangs the child's client

**Found by:** A model. It is open.

**How it showed:** One thread made a program's first call over TLS, while another called the C library's `fork`. The child's call outlasted its timeout.

**Why it is open:** A fork [waits for a connecting thread](python-fork-during-a-handshake-hangs-the-child.md) only through Python's hooks.

**Test:** The case of this name, which is expected to fail.
