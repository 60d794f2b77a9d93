# `cancelled` turned true, and a shipped order was refunded

**Found by:** A model acting as tester.

**How it showed:** Nothing had raised, and a `finally` block refunded if `context.cancelled`. No release had this.

**Cause:** An attempt at [polling loops](cancel-never-reaches-a-polling-loop.md) made it true after 100 plain steps.

**Fix:** That was taken out.

**Test:** The case of this name.
