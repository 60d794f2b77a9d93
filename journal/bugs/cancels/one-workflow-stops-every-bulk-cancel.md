# One workflow stopped every bulk cancel

**Found by:** a model acting as a tester.

**How it showed:** One tenant's workflow had lost a record. Each bulk cancel failed there, and missed a hundred of another tenant's.

**Cause:** One row's error failed the page, with no cursor.

**Fix:** See [What a bulk call reaches](../../bulk-calls.md). 

**Test:** `test_a_bulk_call_goes_on_past_what_it_cannot_reach_and_then_fails` in tests/dispatcher/test_finding.py.
