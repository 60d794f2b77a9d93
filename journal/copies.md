# Copies that don't race the log

Testers found that a busy cluster's backup never caught up, that one with much held data never had a point, and that `status` called both healthy. Three rules replaced the patches. None changes a format.

## A copy doesn't race the log

Streams were paced at a multiple of a guess at the log's growth. Each way to guess wrong left a cluster with no backup, and the pace only bought some latency during a rare full copy. So streams have none. A replica keeps trimmed log for a copier in up to half of its free room, where the bound was an eighth of its log.

| option | result |
| --- | --- |
| Mend the guess. | Not built. A base has no growth to go by. |
| Follow the log beside the base. | The design's author tried it: 71 s and 1 GiB for 100 MB of held records. |
| No pace, and a longer keeping. | The same case has its point after 3 s (measured, once). Chosen. |

A story with a slow bucket then showed two more holes. The base came from a random replica and the log from the node's own, which had kept nothing. And a replica forgets a copier after 2 s, which one slow put outlasts.
My first fix for that was a hold of 20 s. Two older stories failed, since a repeated single backup then copied log that should have been freed. Now a stream that waits for the bucket sends empty pulls, which old replicas understand too. It stops when a put fails, so an outage keeps nothing.

A standby that the bases had passed was to copy anew. Taken as it stands, that never ends if a copy takes longer than the retention. So it copies anew only if the trimmed log that it lacks outweighs the point. Going by way of earlier points would also do, but a loop frees a trim up to 15 s late, and an outage leaves no points.

### What it costs

All is measured, with the whole cluster and its load on three cores, a folder as the bucket, and a disk that other jobs shared. A log of about 320 MiB got its first copy beside 5,000 steps a second. The releases took turns.

| release | seconds until the lag is under 3 s | appends' median in ms, before and during | their p99 in ms, before and during |
| --- | --- | --- | --- |
| 0.6.0 | 4.9, 5.0, 5.4 | 28 and 34, 19 and 18, 17 and 25 | 155 and 104, 52 and 122, 54 and 176 |
| no pace | 2.8, 3.5, 3.2 | 17 and 23, 16 and 24, 33 and 38 | 170 and 72, 157 and 203, 268 and 136 |

The median rises by 5 to 8 ms. The disk's noise hides what the p99 does. The design's author saw 16 to 21 ms in place of 11 to 13 on a quieter one.

In one run, the held main job ran at 17,000 steps a second, which is half of its peak there, with a retention of 20 s. A backup that began 25 s late was whole after 5 s. After an outage of 30 s it was back within 5 s of the log after 6 s, and ten seconds later a standby was 1.3 s behind it. The appends' p99 over the whole run was 499 ms, and I made no run without a backup to compare.

## Only success proves a backup

A failed check is repeated on the same object. An archived object doesn't count as lost, since the rule that archived it would then cause a full copy every month. A list finds missing objects, but damage within one is still found only by chance.
A missing folder is an error, and only a cluster that has never claimed makes it. A cluster that isn't finalized to version 3 has no claim in its metalog, so it still makes the folder at each start.

## What the sweep doesn't walk is deleted

The sweep of older lives is gone. They expire once the new life has been whole for `sweep`, if the cluster has ever erased. Asking which erasures an old life has seen would need its heads, which may be the damaged part. With the defaults, no point goes earlier than before.

## How the rules meet the rest

- **Trims, holds and quotas** go by the ordered log, and not by what a replica still keeps. Only the freeing of space waits, and a full disk ends that.
- **Erasures** purge kept log like any other.
- **Restores and promotions** begin a full copy, and the older life stays until that is whole, and while a handover is asked for.
- **Upgrades.** An old replica keeps its old bound.
- **Late attempts.** A copier that wakes late may write into an emptied life, so each erasure brings another look.
- **Slow disks** answer a copier's pulls beside the appends, with at most eight under way for each loop. **Engines** take no part.
