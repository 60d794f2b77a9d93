# Forks from C starved a connecting thread

**Found by:** A model acting as tester. No release had this.

**How it showed:** A call outlasted its timeout for as long as another thread ran one command after another.

**Cause:** [A hook in glibc](../workflows/fork-from-c-hangs-the-childs-client.md) held handshakes up for 50 ms after each fork.

**Fix:** The hooks were taken out.

**Test:** The case of this name.
