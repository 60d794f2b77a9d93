# A further tag that was held before finalizing got a record twice

**Found by.** A model acting as a tester.

**How it showed.** Release 0.4.0 appended a record with a held further tag, and trims took it from its home tag. After the upgrade was finalized, a repeat made a second record.

**Cause.** Only the postings that were made at cluster version 2 had a hash of the home tag and the ID.

**Fix.** The held file now derives that hash from the copy itself, and indexes it under a key of its own, which release 0.4.0 never asks for. Another posting says how far that has been done.
So a replica reads once, in the background, whatever an earlier release wrote, also after a rollback.

| option | verdict |
| --- | --- |
| Rewrite the held files after finalizing. | It needs room, and repeats land until it is over. |
| Read a tag's old copies when an append names it. | A large tag's appends would wait for minutes, on each new primary. |

**Cost.** One more posting for each copy under a further tag. If the upgrade is finalized before a replica has read its held file, appends that name one of its held tags as a further tag wait for that.

**A first mistake.** That alone left the case failing. A trimmed record stays in the log for about 15 s before it is copied, and the case's window of IDs is shorter. So a replica notes in its checkpoint how far its postings may lack the hash.
While the ID point is ahead of the copying in that part of the log, the primary reads a held tag's records there, and keeps their hashes in memory. Waiting for the pass instead would never end under steady trims.

**Test.** `ReleasesAtTheFirstVersion.AloneFreeAnId*`, and `AHeldFile.*` for a file that an earlier release wrote.
