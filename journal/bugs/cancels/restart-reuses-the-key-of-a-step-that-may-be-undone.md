# A restart reused the key of a step that may have been undone

**Found by:** an exhaustive test of small sagas, in 12 of its combinations.

**How it showed:** A charge and its refund both had their effects, and both failed in doubt. The forced restart repeated the charge under its old key, which the bank dropped, and completed unpaid.

**Cause:** A step in doubt kept its key unless its undo had succeeded.

**Fix:** Neither key is safe, so such a restart is refused.

**Test:** tests/sdk/test_restart_property.py.
