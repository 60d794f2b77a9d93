# A longer prefix's rate forgot the last call

**Found by:** A model acting as tester.

**How it showed:** A carrier took one call a minute, and had just had one. The same limit for a longer prefix let the next begin after three seconds.

**Cause:** Each prefix's limit has its own tag of reservations, and the new one's was empty.

**Fix:** The new limit waits for its predecessor's last reservation. See [the design](../../counting-calls.md).

**Cost:** One more read when such a gate opens. A dispatcher that has started after the change doesn't know the predecessor.

**Test:** `Limited.ARateWaitsForTheLastStartOfTheLimitThatItTakesOverFrom`.
