# The log checksums blocks, not batches

## The problem
A cold read wants one 300-byte entry out of a batch of up to 3 MiB, verified. A bad stretch must be restored
from a peer, whose file has another layout. And a boot must not read more as the log grows.

## Options
These were compared on paper. Only the last was built.

| option | a cold read | verdict |
| --- | --- | --- |
| a checksum for each batch | the whole batch | 30 kB to 3 MiB for one entry |
| a checksum for each KiB of a batch, in the segment's table | the table, then the data | with one-entry batches a table is about 3 MB (computed), so it would need its own paged index |
| a checksum in each block, and memory without them | one read | every byte is copied twice on the way to disk |
| a checksum in each block, and memory exactly as on disk | one read | chosen |

The price is that a read which spans blocks is copied together: 7% of 300-byte entries, and most whole batches.

## What followed
- **A repair can't restore the old bytes.** A block also holds dead and released batches, which no peer has. So a
  patch has zeros there and a checksum of its own kind, which a scan refuses. It is written after a manifest that
  has dropped those batches. Otherwise a restart could bring one back, as zeros with a good checksum.
- **The table only saves a scan.** Batches carry their own headers too, so a flipped bit in a table costs a scan of one
  segment and not the rest of the shard's log. Both together take about 15 bytes a batch.
- **The manifest is overwritten in place, twice.** Replacing it by rename needs free space, and freeing space needs a
  new manifest: a full disk would be stuck. For the same reason it describes the durable part of the log as it is now,
  and never waits for a write.
- **Files keep their names.** Beginning a segment is just its first write, with no rename or folder sync before it.
- **Each boot starts a new segment with a new salt.** Sound blocks behind a torn one can then never join later data.

## Evidence
The model tests ran 8,000 seeds for each of four mixes of faults without a failure (simulated). Of nine bugs that were
planted, the suite caught eight. The ninth left out the rewrite of the recovered tail. That matters only where a
failed sync leaves bytes in a page cache, and the simulated disk drops those for direct files.
