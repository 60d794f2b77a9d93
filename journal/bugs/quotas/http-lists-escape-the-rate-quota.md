# Lists over HTTP escaped the rate quota

**Found by:** A model acting as a tester.

**How it showed:** With a rate of 5, one connection made over 2,000 lists in 3 s.

**Cause:** Only what a token's own session did was counted, and these routes use the dispatchers'.

**Fix:** Such a route [is charged first](../../one-admission-for-calls.md).

**Test:** `tests/http/test_every_route.py`.
