# Open: a gateway's 504 frees a dropped step's place

**Found by:** A model acting as tester, as what [the fix for a 504](gateways-504-frees-a-running-calls-place.md) left.

**How it shows:** After a 504, a workflow drops its running step, or is ended by force. A limit of two then has eight calls.

**Cause:** The call is closed once its run is over. Only the answer would have told when the dropped step's function ended, and the gateway has cut that off.

**Left to try:** Keep such a call open while its history has an open claim. Nothing closes a dropped step's claim, so each would hold its place for the whole timeout. No attempt has been made.

**Test:** The case of this name, which is expected to fail.
