# A gateway's 504 freed a running call's place

**Found by:** A model acting as tester. Release 0.4.0 has it too.

**How it showed:** A gateway stopped waiting after two seconds, while the function went on. A limit of two had eight calls at once, and rising.

**Cause:** Any answer freed a call's places.

**Fix:** After a 504, a call with places stays open like [a lost errand](dead-runners-cold-call-exceeds-a-limit.md). It ends when its run has suspended or ended, when the history has no open claim, or at its timeout.

**Cost:** If the function has died behind the 504, the place and the workflow wait for that timeout.

**Limits:** The places are also freed if the run [begins only after the 504](slow-start-behind-a-gateway-never-gets-its-place.md), or once it has ended while a dropped step goes on. A 502 or a broken connection still frees the places. Those mostly mean that the process is dead, and each deploy would otherwise stop the limit for a timeout.

**Test:** `Limited.AGatewaysTimeoutFreesAPlaceOnlyOnceNoClaimIsOpen`, and the case of this name.
