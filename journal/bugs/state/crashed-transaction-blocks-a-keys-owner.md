# A crashed transaction kept a key's owner out

**Found by:** A model acting as a tester.

**How it showed:** After an engine was killed amid transactions, 5 of 16 shops got `forbidden` for their own keys.

**Cause:** Aborting an open offer takes an append to the transaction's home, to which the key's owner had no right.

**Fix:** The engine aborts [a sealed offer](../security/forged-offer-writes-to-another-tenant.md) with its own rights.

**Test:** `tests/objects/test_forgeries.py`.
