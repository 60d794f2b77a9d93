# A second restore vouched for an erasure that it lacked

**Found by:** A model that wrote none of the product, on the real programs, shortly before release 0.7.0.

**How it showed:** A tag's second erasure missed the bucket. A restore went to before both erasures, and `replaced-N` was deleted. A second restore, to a point between them, brought the erased record back, and said that the backup listed the erasures up to a later time.

**Cause:** The first restore cut the erasure to its own tail, so only `replaced-N` had its full reach. The printed time was that of the newest point of any life.

**Fix:** Only the false statement is fixed. The time is now that of the last point that continues the chosen one with no restore in between, so the advice to erase again covers that erasure. The data still comes back until the operator follows it, as for any erasure that missed the bucket and whose folders are gone. The known issues say so.

| option | verdict |
| --- | --- |
| Refuse if a carried erasure reaches the first restore's tail | Nearly all do. Nobody who erases could correct a restore that went back too far. |
| Have the first restore add what it finds to the old life's list | The full fix, and not built. Each host finds other erasures, a page needs them numbered with no gap, and a restore may have no right to write there. |

**Cost:** For a point from before an earlier restore, the time is earlier than it need be if that restore had all the old folders.

**Test:** `ContinuousAfterARestore.NewLifeVouchesForNoErasuresOfTheOld`, and the case of this name.
