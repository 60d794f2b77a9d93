# A token for listing was shown no timers

**Found by:** a model that tried to break the fix of the listing right.

**How it showed:** `workflows list` with such a token showed a sleeping workflow of another tenant as waiting, with no `until`.

**Cause:** [Blanking foreign notes](listing-token-reads-other-tenants-data.md) dropped a suspension's timer too.

**Fix:** A blanked suspension keeps its `until`.

**Cost:** None.

**Test:** `test_the_right_to_list_shows_no_data_of_others` in tests/dispatcher/test_tenants.py.
