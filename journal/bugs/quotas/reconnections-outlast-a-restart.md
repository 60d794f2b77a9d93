# Steps stay uneven after thousands of clients reconnect

**Open.**

**Found by:** A run of all timed cases.

**How it shows:** With 5,000 TLS clients and servers on two cores, all engines were restarted. The rate came back, but later dipped to 63% of what was offered, and to 75% at commit 909141d6. It was uneven before the restart too. [Earlier runs](../../the-drill.md) passed.

**Cause:** Not traced, and the machine's noise isn't ruled out. No fix was tried.

**Test:** The case of this name is an expected failure.
