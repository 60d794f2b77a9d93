# A quiet log's last block

## The problem
A block is written only once, because a torn second write could lose what the first had synced. So a lone append was padded
to 4 KiB. At 100 appends a second a record of 256 bytes held 6,500 bytes of each replica. Segments then filled 17 times as fast, and so did the
zeroing of spare files.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| write the last block again in place | A power cut may tear it, and lose acknowledged records. |
| write sectors of 512 bytes | Most disks have physical sectors of 4 KiB and rewrite all of one, so the risk is the same, only hidden. |
| pack old segments afterwards | Positions are in the index, so they can't move. |
| drafts in the next two blocks of the segment | A large write must then wait until the blocks under it are no longer needed. |
| drafts at the end of the segment's file | A boot would depend on the file's size, or on a header that may be damaged. |
| drafts in two slots of a file of their own | chosen |

## Measured
`bench/size/measure.py quiet`, one run of each. Bytes for a record on each replica. Written bytes are the process's, with zeroing.

| appends a second | 100 | 1,000 | 4,000 | 10,000 | 50,000 |
| --- | --- | --- | --- | --- | --- |
| held, 0.2.0 | 6,520 | 2,983 | 2,037 | 370 | 340 |
| held, with drafts | 378 | 358 | 350 | 351 | 342 |
| written, 0.2.0 | 38,436 | 9,605 | 6,903 | 1,937 | 552 |
| written, with drafts | 6,456 | 4,538 | 2,252 | 1,722 | 586 |

The bytes written can't come near the loaded figure: a sync writes at least one block.

## What the design had to cover
- **Sound blocks may lie behind a torn one.** If a boot restored the draft as a plain block, and crashed, the next boot would read on into the
  middle of a batch. So a restored draft keeps its own kind of checksum, at which every scan stops.
- **A boot must work on a full disk.** So where the file is too short, a block of zeros takes the draft's place first.
- **A slot that one boot can't read could come back in the next,** and move the log's end. So a boot erases the drafts.

The model tests ran 3,000 seeds for each of four mixes of faults without a failure (simulated).
