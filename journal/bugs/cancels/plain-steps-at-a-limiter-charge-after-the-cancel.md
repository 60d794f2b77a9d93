# Plain steps at a limiter charge after the cancel

**Found by:** A model. It is open.

**How it showed:** Four parcels queued at a limiter when their workflow was cancelled. All four were charged afterwards.

**Why it is open:** [Nothing stops a plain step](../../../docs/cancelling.md), since it may be a refund. A step with `cancellable` is stopped.

**Tried:** In TypeScript, a plain step that began after the cancel was stopped, unless it began in the direct reaction to the error. The case passed. The same script with "refund" for "charge" then made one of its five refunds.

**No fix exists:** Those two programs differ only in their steps' names and in what the functions send, and the SDK must decide before it calls one. So it does the same for both. The manual of 0.4.0 promises all five refunds, since "a refund needs no option".

**Test:** The case of this name, which is expected to fail.
