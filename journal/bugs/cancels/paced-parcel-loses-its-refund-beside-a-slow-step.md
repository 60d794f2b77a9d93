# A paced parcel lost its refund beside another's slow step

**Found by:** A model that wrote none of the product, by running the same workflows on the SDKs of 0.6.0 and on a later commit's. No release had this.

**How it showed:** Two parcels each await a charge together with a sleep, and then wait, with a refund in the wait's handler. The order is cancelled during the sleeps, which run out while one charge is still slow. Only the slow parcel was refunded, under asyncio and in TypeScript. Release 0.6.0 refunded both.

**Cause:** Since c491e46d, a plain sleep that would lead straight to another operation was interrupted while any step was unfinished. That keeps a cooling-off sleep from running into a charge. But the fast parcel's sleep leads to a wait, so `Cancelled` was raised before the `try` whose handler refunds.

**Fix:** A sleep is interrupted only if it leads to something that the cancel can't stop ([the rule](../../rules-of-the-replay.md#sleeps)). A wait or a cancellable step gets the cancel itself. If a wait and a plain step follow together, the wait is taken back with its queued timer.

**Cost:** None, and fewer runs need a second replay.

**Not covered:** If no step is unfinished when the sleeps run out, the cancel interrupts them, as it always has. A handler that must run then has to enclose the sleep.

**Test:** The case of this name, `test_a_sleep_that_leads_to_what_the_cancel_stops_ends_for_good`, and the sleeps `parcel` and `watched` of `random-restarts-keep-the-books`.
