# A workflow that halted at 150 steps couldn't be freed

**Found by:** A model acting as tester.

**How it showed:** It wasn't listed as halted, and `retry --abandon-claims` did nothing.

**Cause:** The SDKs name the oldest 32 claims, and the server accepted only those among the newest 100 steps.

**Fix:** The server doesn't consult that list, and [one record abandons all claims](../../claims-bind-the-code.md).

**Test:** `Finding.AWorkflowHaltsAtAClosedClaimOrAChildsAmongMany`, and `tests/sdk/test_managing.py`.
