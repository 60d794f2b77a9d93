# Open: a dead engine's cold calls exceed a limit

**Found by:** A model acting as tester.

**How it shows:** Calls with places under a limit of 12 met a cold start, and the engine that made them was killed. The carrier then had 17 to 19 calls at once if they were [errands](../errands.md), and 24 if the dispatcher itself died, as in 0.4.0.

**Cause:** Only a claim in the log shows that a dead engine's call is under way, and a function that is still starting has made none.

**Tried:** Errands first kept their places until the call's timeout, with or without a claim. This case passed, but [the limit then stood still for five minutes](dead-runners-errands-stop-a-limit.md).

**Left to try:** A claim under a limit could be conditional on its call still having the place.

**Test:** The case of this name, which is expected to fail.
