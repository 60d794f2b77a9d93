# A subprocess beside handshakes aborted the program

**Found by:** A model acting as tester. No release had this.

**How it showed:** `subprocess.run(user=...)` ended its own process with SIGABRT while four threads connected over TLS.

**Cause:** Each of those threads had [a hook in glibc](../workflows/fork-from-c-hangs-the-childs-client.md). Several were removed while one ran, and glibc then indexed past the end of its list.

**Fix:** The hooks were taken out.

**Test:** The case of this name.
