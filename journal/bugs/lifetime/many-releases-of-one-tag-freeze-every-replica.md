# Many releases of one tag froze every replica

**Found by.** A model acting as a tester.

**How it showed.** One held tag had had 20,000 calls of `release(before=)`. In the idle cluster, other tags' appends then stalled for 3 to 5 s of every 20.

**Cause.** Every lookup of a hold read and sorted all the tag's give-ups, and the estimate of held bytes made hundreds of lookups in one turn.

**Fix.** [The same as for a tag that holds with every append](holding-with-every-append-stops-a-restarted-cluster.md).

**Test.** `ABusyHold.*`.
