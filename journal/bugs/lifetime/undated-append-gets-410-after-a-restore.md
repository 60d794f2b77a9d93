# An HTTP append without `since` got a final 410 after a restore

**Found by** the recorder's seed 111.

**Cause.** Such an append gets the oldest date, 1. Until the first window has passed the first trim, that date lies within the window. A restore drops the trimmed IDs, and the engine offered no new date to a call within the window.

**Fix.** The oldest date never counts as within the window, so the append is redirected. A call that really began before the first trim is treated like any that is older than the window.

A restart of all sequencers gave the same 410, since the engine's own client had then made two attempts. That is now a 503 with an unknown outcome, and the caller's repeat is redirected.

**Test.** `DatesAfterARestore.TheOldestMayBeRenewedThoughNoWindowHasPassedIt`, and the case `undated-append-gets-410-as-sequencers-restart`.
