# A slow start behind a gateway never got its place

**Found by:** A model acting as tester of [the fix for a 504](gateways-504-frees-a-running-calls-place.md), which had caused it. No release had this.

**How it showed:** Each call reached its function over a second after the gateway had given up, and the limited step never ran.

**Cause:** The dispatcher found no claim, and revoked the places of every such call.

**Fix:** After a 504 it frees them without revoking them. Such a late run can thus exceed the limit, as in 0.4.0.

**Test:** `Limited.AGatewaysTimeoutFreesAPlaceOnlyOnceNoClaimIsOpen`, and the case of this name.
