# A folder's name could stay unsynced

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** A node that starts on folders which exist syncs none of their parents, as its system calls show. The loss itself takes a kill between a `mkdir` and its sync, and then a power cut before the file system commits by itself.

**Cause.** Only the process that made a folder synced its parent.

**Fix.** Every start syncs each parent on the way that it could have written to.

**Cost.** A few more syncs at each start.

**Test.** `RealDisk.SyncsTheNamesOfFoldersThatAKilledProcessMade`.
