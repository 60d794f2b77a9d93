# Tags that outlive the log

## The problem
Parcelwise keeps 16 hours of log, and its shipments wait for days. A trim took everything below one point, so a waiting workflow failed
with `trimmed`, and once it was forgotten it charged again.

## Where the copies go
| option | verdict |
| --- | --- |
| entries of the shard's own log | Replication, repair and backup would come free, but ten million idle tags would be copied at every lap. |
| a second log and index for each loop | It doubles the memory and the files of a loop that holds nothing, and a log frees only from its front. |
| a file for each replica, indexed under further shard IDs | Chosen. The index needed no change, and a checkpoint covers both at once. |

Each replica copies from its own log, so no copy can die with an epoch, and no reclaim waits for one. The price is that files differ between
replicas, so damage is cured by copying the whole shard again.

## How a trim finds what is held
| option | verdict |
| --- | --- |
| read the log that is about to go | It doubles the disk's traffic. |
| look each record's tag up when it settles | A probe for every record on every replica, and a disk read for old tags. |
| a table in memory | Sixteen hours of shipments don't fit. |
| walk over the held tags | Chosen. Only holds and releases are indexed, and an idle tag costs a few probes for each pass. |

## The trim point at the cut
The primary's own trim point would have been simplest, and the model refutes it at once: a reader sees `trimmed`, and then the hold brings the
records back. A field in each streak would have grown the engines' hottest table. So the metalog notes the old trim point when a trim
comes, and numbering entries carry those notes. They cost 28 bytes for each shard and 100 ms.

## What the first design missed
- A call that is told `duplicate` of a held record has a date above that record. After the release its other attempt looked new.
- `release TAG` has no condition, so a late attempt ended a later hold. It now names the tail at its start.
- The metalog keeps only the newest forgetting below the trim point. A tag that an older one had made new, and that was then held, read as `trimmed`.
- A lagging replica can't know what is held, so it could no longer free a full disk in order to catch up. A peer without holds now vouches for it.
