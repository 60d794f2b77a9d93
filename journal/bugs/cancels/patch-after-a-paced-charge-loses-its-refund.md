# A patch after a paced charge lost its refund

**Found by:** A model acting as tester, by reading fcb41737. No release had this.

**How it showed:** As [the paced parcel](paced-parcel-loses-its-refund-beside-a-slow-step.md), but the code asks for a patch between its sleep and its wait. The fast parcel wasn't refunded, under asyncio and in TypeScript. Release 0.6.0 refunds it (measured).

**Cause:** [Asking for any patch](two-runs-disagreed-about-a-late-sleep.md) made a late sleep lead on, so `Cancelled` was raised before the wait whose handler refunds.

**Fix:** Asking leads on only if the patch has no record, and the history has gone on without it. Otherwise the answer is the same in every run, and what follows the patch decides. If that leads on, a later run either gets as far again, or finds that the history has gone on. Both interrupt the sleep.

**Cost:** None.

**Not covered:** Code from before the patch may have ended the sleep, and have suspended without a record of what followed. If the patch is deployed just then, the sleep is still interrupted (reasoned).

**Test:** The case of this name, and `test_a_sleep_that_leads_to_what_the_cancel_stops_ends_for_good`.
