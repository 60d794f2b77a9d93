# A second restore vouched for an erasure that it lacked

**Found by:** A model that wrote none of the product, on the real programs, shortly before release 0.7.0.

**How it showed:** A tag's second erasure missed the bucket. A restore went to before both erasures, and `replaced-N` was deleted. A second restore, to a point between them, brought the erased record back, and said that the backup listed the erasures up to a later time.

**Cause:** The first restore cut the erasure to its own tail, so only `replaced-N` had its full reach. The printed time was that of the newest point of any life.

**Fix:** The cut erasure, a *stump*, now keeps its reach, so the new history's folders and its life in the bucket have it. A later restore refuses unless it erases the tag as far. Of two stumps of a tag the further one is carried, also if the point already has the tag erased through its tail. The printed time is that of the last point that continues the chosen one with no restore in between.

The reach needed a place that every release passes on unchanged. A stump's boundary is in an epoch that the restore leaves empty, so its `attempt` means nothing there. With the top bit set, it is the reach.

| option | verdict |
| --- | --- |
| Only print a true time | Landed first. The data still came back, and a warning is no fix. |
| Refuse if a carried erasure reaches the first restore's tail | Nearly all do. Nobody who erases could correct a restore that went back too far. |
| Have the first restore add what it finds to the old life's list | Not built. Each host finds other erasures, a page needs them numbered with no gap, and a restore may have no right to write there. It does nothing for single backups. |
| Tell the stumps apart by their own boundaries | On paper. They are the same once the shard has failed over. |

**What it meets:** A stump covers the same records as before, so trims, holds, quotas and late attempts see no change. The restore's own entries have no stumps, so hosts of two releases still write the same. A leader of 0.6.0 drops a stump whose tag is erased as far. So a node stops insisting on the reach ten seconds after it has seen a leader, or such a cluster would never start.

**Cost:** The second restore refuses where it might have applied the erasure. The reach is lost if 0.6.0 made the first restore, if its only carrier can't reach the leader for those ten seconds, or if the erasure came while a single backup was being taken. It is ignored for a point whose own history was restored at or after the fork, since that has other numbers. For a point from before an earlier restore, the printed time is earlier than it need be.

**Test:** `LaterErasuresOfAnErasedTag.KeepTheirReachThroughARestore`, `ContinuousAfterARestore.NewLifeVouchesForNoErasuresOfTheOld`, and the case of this name.
