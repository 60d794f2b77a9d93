# One tenant's checks blocked all checks

**Found by:** A model that wrote none of the product, with the case `one-tenants-checks-block-all-checks`.

**How it showed:** Eight checks against a version that hung had timed out for their callers. Another tenant's check of a healthy version was then refused.

**Cause:** An engine had eight places for all checks, and each stayed taken until its function's timeout.

**Fix:** Each function has eight places of its own.

**Cost:** A check whose caller has gone still keeps its place, but only from checks of the function that hangs.

**Test:** `Versioned.ChecksThatHangHoldUpOnlyThoseOfTheirFunction`.
