# A trim reset a rate limit

**Found by:** a model acting as a tester.

**How it showed:** Under one call an hour, a second call followed the first at once, after a trim.

**Cause:** The reservation's tag wasn't held, and a trimmed one meant that nothing was reserved.

**Fix:** A rate below one a second holds its tag. Every five minutes, while there is such a limit or such a tag, one dispatcher releases those that have run out.

**Test:** `Limited.ASlowRateOutlastsATrimAndItsTagIsReleasedLater` in tests/dispatcher/limits_test.cc.
