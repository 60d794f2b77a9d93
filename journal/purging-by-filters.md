# Purges and scrubs of a deep log

## The problem
Erasing a tag of 20 records read all of an 18 GB log, at 246 MB/s when quiet and 34 when busy (measured, on 0.3.0). For a loop of 2 TB that is 2 to 17 hours (extrapolated), and a restart began it again.
The scrub's fixed 4 MiB/s would take six days there, for a log that is kept for 16 hours.

## Which segments can have the data
| way | why not, or why |
| --- | --- |
| Ask the index. | It knows nothing of given-up links, dead batches, trimmed records or shards that have moved away. Each would need a mark on its segment, and a forgotten kind would be a leak. |
| Have each purge leave a filter for the next. | With a short retention, nearly all segments are new by then. |
| Parse each segment when it is sealed. | It hashes every tag again, which I put at 1% of a step's CPU. |
| Collect the keys that a replica computes anyway, and build a filter at the seal. | Chosen. It covers every entry that the segment was ever given. |

Only the last was built. A filter takes two bytes a record, which is 0.7% of a log of 256-byte records. So a purge reads that much, and about one segment in a thousand by mistake for each erased tag (computed).

A segment that has been read remembers for which erasures, so a restart skips it. It keeps a digest and not their count, since a restored metalog gives the same numbers to other erasures.

## The scrub
Its rate is now the log's size over `storage.scrub_period`, if that is more than the fixed rate. That alone keeps no period: at 72 MB/s behind a log that grows by 35, a round takes twice as long (computed).
So a round ends where the log ended when it began.

## The rules in detail, as of 0.6.0

A purge rewrites the held records and those files of the log that have the data, and reads under 1% of the log to find them. It finds and zeroes erased [tag pages](../docs/protocol/pages.md) in the same way. If another program has filled the disk, it waits for room for one segment. It reads in full the files that a restore wrote. For 450 GB of those at 1 GB/s, expect 30 minutes when idle and two hours when busy (extrapolated).

One purge serves all the erasures that are waiting. So to erase many tags, wait only for the last. The metric `metalog_storage_unpurged_erasures` shows how many are left.
