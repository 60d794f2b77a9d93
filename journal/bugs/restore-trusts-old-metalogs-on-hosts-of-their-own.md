# Open: a restore trusts old metalogs on hosts of their own

**Found by:** A model acting as a tester of [a fix](restore-by-host-trusts-old-metalogs.md).

**How it shows:** The sequencers have hosts of their own, and all their folders are old copies. Each host says that it had the whole list of erasures, and erased data is back.

**Cause:** Only a storage folder can show that a metalog is old, and the command sees one host's folders.

**Why it stays open:** On such a host, an old copy is byte for byte the folder of a cluster that stopped at that moment. So the command there can only doubt every folder or none. Comparing across hosts would need a step between their commands, which was not built.

**Done:** The command now says that it had no storage folder to compare with, and what that means. The data still comes back.

**Test:** The case of this name, which is expected to fail.
