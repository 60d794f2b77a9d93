# A seed handed out the addresses of its old file

**Found by:** a model reading its own fix, and another testing the operator's tools.

**How it showed:** Every member had moved, and an engine had run on. A backup through it failed, and an engine that joined through it never served.

**Cause:** [The file's endpoint](../backups/backup-dials-a-moved-sequencers-old-address.md) always replaced the metalog's. Either may be the newer.

**Fix:** Where they differ, the member is named with both, and whoever joins dials them in turn.

**Cost:** One more member in a welcome, for each that has moved (reasoned).

**Test:** tests/runtime/seeds_test.cc, and the case of this name.
