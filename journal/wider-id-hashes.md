# Wider hashes of request IDs

## The problem
A benchmark with a retention of one second told three fresh random IDs of its hottest tags that they had been appended before. Its caller then believes in a record that was never made.

A posting had 32 bits of its ID's hash. A kept record's ID is compared in full, but once the record had left the log those bits alone decided.

## The cause, confirmed
On release 0.3.0, a tag got 200,000 records, and a trim took them. Calls from before the trim then brought unused IDs (measured):

| unused IDs | refused as appended before |
| --- | --- |
| 56, chosen because they share the low 32 bits with a trimmed ID | 56 |
| 14,998 others | 0 |

The benchmark itself didn't show it in 40 s on three cores, at 127,000 steps a second. The chance grows with the square of a tag's rate, so its three IDs were not traced one by one.

## What was built
A posting keeps the other 32 bits too, as its *check*. Filters, chains and the order of runs still go by the low half, so the index only carries the check.
It takes 4 bytes in a run, and 4 in an array beside the ring, whose nodes fill their cache lines.

With N trimmed IDs that still count, a new one is refused with a chance of N in 2⁶⁴. If IDs count for two minutes, a tag with 1,000 appends a second meets that once in 5,000 years, and one with 100,000 twice a year (extrapolated).

Held files needed no change. A copy that stays only for its ID already has 63 bits of SHA-256.

## Old postings
| option | verdict |
| --- | --- |
| Let old postings match by 32 bits. | Rejected. The wrong answers would go on for one retention period after the upgrade. |
| Index the log again at the first start. | Rejected on paper. The cluster would be down until its nodes had read all their data, and holds and links would be replayed onto a checkpoint that has them. |
| Widen postings in the background. | Rejected on paper. It takes a new walker with durable progress, and trims would have to wait for it. |
| Keep an old record in the log for as long as its ID counts, and compare it there. | Built. The manifest notes how far a shard's old postings reach, and until those are reclaimed the log's base waits for the index. |

So the upgrade reads nothing, and old data leaves the disk later by the time for which IDs count. A replica that is rebuilt meanwhile copies those records, and gets whole hashes.
The new widths use values that version 1 left free, so one decoder reads both versions.

## The rules in detail, as of 0.6.0

A request ID is compared in full while its record is kept. Afterwards the hash stands for it, so a new ID is taken for one of its tag's N trimmed IDs with a chance of N in 2⁶⁴.
