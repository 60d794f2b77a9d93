# A delayed bulk cancel took later matches

**Found by:** a model acting as a tester.

**How it showed:** An attempt with `state=retrying` was held up, and then cancelled a shipment that had begun to fail after the call had returned.

**Cause:** State and idle time were judged on arrival.

**Fix:** See [What a bulk call reaches](../../bulk-calls.md). 

**Test:** `test_a_bulk_call_spares_later_matches_and_its_repeat_names_the_same` and `test_idle_times_count_up_to_a_bulk_calls_date` in tests/dispatcher/test_finding.py.
