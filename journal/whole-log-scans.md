# Scanning the whole log without the cuts

## The problem
The starting design merges the shards by the cuts. But the metalog is compacted, so an engine has only the
newest cuts, and can't know which shard holds an old number.

## Options
| option | verdict |
| --- | --- |
| keep every cut, or fetch them | memory or a second store that grows with the log; not built |
| a cursor for each shard and a heap | needs the next record of every shard, so one dead shard stops all scans; not built |
| ask every shard for a window of numbers, and put each record at its place | chosen |

Numbers are dense, so the window is an array and a count. It is complete when the count is, whoever hasn't
answered. A shard whose newest record lies below the window isn't asked, so a follower of the live tail asks only
those that moved. The price is that one old record by number costs a fetch from every shard.

## Reading ahead
A page went through storage, the engine and the client in turn, and each waited for the others. Since 4f05a36
the engine fetches the next page of a snapshot as it sends one. Measured with `metalog bench scan`, 256-byte
records from disk, 16 shards, on a 32-core VM that other work kept at a load of 30 to 95:

| storage loops | before, records/s | after |
| --- | --- | --- |
| 3 | 0.67 to 0.86M | 0.80 to 0.94M |
| 9 | 0.66 to 0.79M | 0.77 to 1.18M |

The guess was a doubling. Storage took 1.2 µs a record and the engine 0.36, so the shards are the longest stage.
The target of 2M records/s was not met in these runs.

Later, with the same reading ahead and a load of 48, warm scans ran at 2.3 to 3.1M records/s. The engine then took 0.27 µs a
record and the three storage loops together about 0.33, and copying was the largest part of the profile. From disk it stays
near 1.1M.
