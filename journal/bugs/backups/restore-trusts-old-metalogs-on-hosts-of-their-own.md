# A restore trusts old metalogs on hosts of their own

**Found by:** A model acting as a tester of [a fix](restore-by-host-trusts-old-metalogs.md).

**How it shows:** The sequencers have hosts of their own, and all their folders are old copies. Each host says that it had the whole list of erasures, and erased data is back.

**Cause:** Only a storage folder can show that a metalog is old, and the command sees one host's folders.

**Why it stays open:** On such a host, an old copy is byte for byte the folder of a cluster that stopped at that moment. So the command there can only doubt every folder or none. Nothing passes from the storage hosts to it, so the comparison is left to the operator.

**Attempt (built and run), which was kept:** The command says that it had no storage folder to compare with. Each host also prints the last entry of its old metalogs, and the last that its storage folders have seen, and the manual says to compare them. In the case, the sequencers' hosts print 16 and the storage hosts 34. The case still fails, since each sequencer's host claims the whole list and the data comes back. Entries are numbered again after a restore, so a folder from before an earlier one can hide the difference.

**Left to try:** Restore the storage hosts first, and give their entry to the sequencers' commands in a flag.

**Test:** The case of this name. `LaterErasuresOfOneSequencer.ShowAnOldFolderToWhoeverComparesHosts` checks the two numbers.

**Since then.** [A later entry](../../what-a-restore-keeps.md) has what settled this.
