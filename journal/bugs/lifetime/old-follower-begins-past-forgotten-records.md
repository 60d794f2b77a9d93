# An old follower that begins at a saved position skips forgotten records

This is what [the guard for old followers](old-follower-skips-forgotten-records.md) left. The model that built the guard named it, and that account has the cause.

**Fix.** None seemed possible, since such a follower's first read is a plain read. Now [every read from a position](../../readers-and-forgetting.md) hears of a forgetting.

**Test.** The case of this name, which sends that read, and failed before.
