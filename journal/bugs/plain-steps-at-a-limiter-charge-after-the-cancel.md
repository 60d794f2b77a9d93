# Plain steps at a limiter charge after the cancel

**Found by:** A model. It is open.

**How it showed:** Four parcels queued at a limiter when their workflow was cancelled. All four were charged afterwards.

**Why it is open:** [Nothing stops a plain step](../../docs/cancelling.md), since it may be a refund. A step with `cancellable` is stopped.

**Test:** The case of this name, which is expected to fail.
