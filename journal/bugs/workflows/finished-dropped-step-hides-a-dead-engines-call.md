# A finished, dropped step hid a dead engine's call

**Found by:** A model acting as tester of [the wider search](../dispatcher/dead-engines-busy-or-retried-call-leaves-its-limit.md), which had caused it. No release had this.

**How it showed:** After an engine was killed, carriers with a limit of one had two calls at once, 25 s before the first one's timeout.

**Cause:** The search listed no more calls than a limit has places, in the order in which it found them. The claim of a dropped step that was long over could take the only entry, and expired early.

**Fix:** It keeps the calls whose timeouts end last.

**Test:** `Limited.ClaimsOfCallsThatAreOverHideNoLaterCall`, and the case of this name.
