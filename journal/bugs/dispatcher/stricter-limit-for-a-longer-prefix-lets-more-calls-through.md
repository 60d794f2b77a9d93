# A stricter limit for a longer prefix let more calls through

**Found by:** A model that wrote none of the product, with the case `stricter-limit-for-a-longer-prefix-lets-more-calls-through`.

**How it showed:** Three calls were open under a limit of three. A limit of one for a longer prefix then let a fourth begin.

**Cause:** A gate belongs to its limit's prefix. The waiters went to a new and empty gate, and the open calls stayed at the old one.

**Fix:** Each open call also takes its places at the gate that its workflow has now, and that gate gives none until every dispatcher has had the time to say so. The same holds when the longer prefix's limit is removed. See [the design](../../counting-calls.md).

**Cost:** A limit that takes workflows over from another prefix's begins no step for three seconds.

**Test:** `Limited.OpenCallsCountUnderTheLimitOfAnotherPrefixThatTakesThemOver`.
