# A cold start bunched a rate limit's calls

**Found by:** A model that wrote none of the product, with the case `cold-start-bunches-a-rate-limits-calls`.

**How it showed:** Under a limit of 10 a second, a function queued its requests for 5 s. Then 60 steps called the carrier within one second.

**Cause:** A turn was spent when the dispatcher sent the call, and it never expired.

**Fix:** The dispatcher revokes the turn of a call that hasn't claimed its step within a second, and the workflow queues again. See [the design](../../counting-calls.md).

**Cost:** One read for each call under a rate that lasts over a second. A function that always needs that long to get to the step uses two turns for each.

**Test:** `Limited.CallsThatAColdStartHoldsUpDontBeginTogether`, and `Limited.WorkflowsThatAreAlwaysSlowToBeginGetOnUnderARate`.
