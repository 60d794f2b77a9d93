# An old follower that begins at a saved position skips forgotten records (open)

This is what [the guard for old followers](old-follower-skips-forgotten-records.md) left. The model that built the guard named it, and that account has the cause.

**Fix.** None seems possible on the servers: the first read of an earlier release's follower is, byte for byte, a plain read, which must give a forgotten tag's new records. It ends with the client's upgrade. So there is no cost.

**Test.** The case of this name, which is expected to fail. It needs the previous release's program.
