# One late save stopped a follower's saves for 10 s

**Found by.** A model that tested an earlier fix.

**How it showed.** After one save had timed out on a healthy cluster, the next follower repeated 21 of 22 pages.

**Cause.** [The fix for a full tenant](../security/full-tenants-follower-hangs-at-its-position.md) paused all saves after a failure.

**Fix.** Each further page is saved, with a timeout of a second until one succeeds.

**Test.** The case of this name in tests/cases.
