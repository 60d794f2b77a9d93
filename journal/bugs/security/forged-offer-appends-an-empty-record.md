# A forged offer had an empty record appended to another tenant's key

**Found by:** A model.

**How it showed:** A tenant's own key had an offer that named `billing/42` and its last number. An operator's `erase --key` of the first key appended an empty fence to `billing/42`.

**Cause:** An offer without [a seal](forged-offer-writes-to-another-tenant.md) couldn't be told from a real one of 0.4.0, or of a retired secret, whose commit may be on its way.

**Fix:** From cluster version 2 on, [the metalog has a key](../../object-terms.md) that never changes, and the tail at which it was drawn. An engine stamps an offer with it if the token may append to the home. It commits no unstamped offer once it knows the key, and it has applied the metalog through an offer by the time that this is acknowledged. So a later offer without a stamp can never commit, and its home is left alone.
The seal stays, since it lends the engine's own rights, and must end with a stolen secret. Whoever learns the key from a backup gains only this bug.

**Cost:** One more HMAC for a transaction on several keys, and about 30 bytes in each offer. One that is under way while the upgrade is finalized begins again.

**Test:** `tests/objects/test_forgeries.py` and `terms_test.cc`.
