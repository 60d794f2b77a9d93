# A second restart gave a step in doubt a new key

**Found by:** A model acting as tester.

**How it showed:** A carrier booked two parcels under two keys, and the second restart needed no force.

**Cause:** The copy kept the step's key, but its claim only if that lay before the cut. The step then failed on its first call there, and passed for harmless.

**Fix:** A step whose key a copy has inherited without an outcome is in doubt, for the next restart and for the SDKs' undos. [The rule](../../rules-of-the-replay.md#restarts) needs no new record, so it covers the copies of 0.6.0.

**Test:** The case of this name, and `Copies.OfACopyKeepTheDoubtThatItWasGiven`.
