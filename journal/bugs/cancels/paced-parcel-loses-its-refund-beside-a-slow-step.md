# A paced parcel loses its refund beside another's slow step

**Found by:** A model that wrote none of the product, by running the same workflows on the SDKs of 0.6.0 and on today's.

**How it shows:** Two parcels each await a charge together with a sleep, and then wait, with a refund in the wait's handler. The order is cancelled during the sleeps, which run out while one charge is still slow. Only the slow parcel is refunded, under asyncio and in TypeScript. Release 0.6.0 refunded both.

**Cause:** Since c491e46d, a plain sleep that would lead straight to another operation is interrupted while any step is unfinished ([the rule](../../rules-of-the-replay.md#sleeps)). That keeps a cooling-off sleep from running into a charge. But the fast parcel's sleep leads to a wait, and the unfinished step is another parcel's. So `Cancelled` is raised before the `try` whose handler refunds.

**Fix:** None has been tried, so the bug is open. A sleep could end if it was awaited together with a step that has finished (reasoned).

**Test:** The case `paced-parcel-loses-its-refund-beside-a-slow-step`, which is expected to fail.
