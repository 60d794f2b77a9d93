# Room for a trim

With four storage nodes on a file system of 400 MiB, another file took the last bytes. A trim was accepted and freed nothing, and appends never
resumed. A trimmed tag's last number lives only in the index, so segments may go only after a checkpoint, and that needs new files. The log's reserve
was just free space, which anyone could take.

| option | verdict |
| --- | --- |
| free the segments that the last checkpoint covers | Up to 512 MiB lie beyond it, which on a small disk is everything. |
| drop the index, and copy the markers from a peer | The peers are often full too. |
| a ballast file that is emptied at the first `ENOSPC` | A program that is still writing takes that room before anyone trims. |
| a ballast file that is emptied while a trim waits | Chosen. |

It follows the size of the postings that are in no file yet, so a small log stays small. It is allocated, not written, so it costs the log's syncs nothing
to speak of. On tmpfs and on ext4, appends worked again when tried 4 s after the trim (measured once each).

The log could also do this to itself: with many tags on each record, a checkpoint is larger than the reserve of a small disk. Such a loop now
writes checkpoints sooner.

A program that keeps writing while the trim runs can still take the ballast's room first. Then someone has to free space.

## The ballast took the room of its own checkpoint
A restore onto the smallest disk that it accepts sometimes never served: in one of three runs of `restore-with-no-room-for-the-index` on a busy machine.
At the first start the whole log's postings were in no file yet, so the ballast grew to half of the free room, 4.3 MB, and the checkpoint no longer fitted in the other half.
A simulated disk that takes 10 ms for each job shows it every time.

| option | failures, over sizes of the index's table and speeds of the disk (simulated) |
| --- | --- |
| none | 5 of 15 |
| empty the ballast while the index is congested | 3 of 15: a backlog short of congestion never reached the disk |
| keep it empty until the backlog is written | 10 of 36, for the same reason |
| the ballast is never larger than the reserve | 0 of 36. Chosen. |

The first two patched the symptom. The ballast only makes the reserve proof against other programs, and whoever plans room, such as a restore, counts the reserve and no more.
