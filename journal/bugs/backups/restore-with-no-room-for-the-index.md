# A restore accepted a disk that had no room for the index

**Found by.** a model testing the operator's tools.

**How it showed.** A backup with 192,000 tags was restored onto a disk of 18 MiB. The restore succeeded, and the node never served: its index couldn't write a file.

**Cause.** The restore checked only that the log fitted. The index is built at the first start.

**Fix.** The restore estimates the index from the batches that it copies (`IndexEstimate`), and fails, before it replaces anything, unless the disk has room for that and for the log's reserve. Loops that share a disk add their
estimates up. Sequencers are restored first, because their files may take the same room.

**Cost.** Reasoned: a restore hashes every tag. The estimate errs on the high side, so a disk that would have been nearly full is refused.

**Tried in vain.** With sequencers and storage restored at once, the check sometimes ran before the sequencer had written its 16 MiB, and accepted too small a disk.

**Test.** `RestoredIndex.FitsOnTheSmallestDiskThatARestoreAccepts`, and the case.
