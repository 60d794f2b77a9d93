# A token for listing read other tenants' schedules and functions' URLs

**Found by:** A model acting as a tester.

**How it showed:** With `--read '$workflows/'`, reads and scans gave another tenant's schedule, the inputs of its workflows, and a function's URL with its access code.

**Cause:** The filter passed every record whose home was under `$workflows/`, and scans weren't filtered.

**Fix:** The filter lists the dispatchers' tags that may be seen whole: notes and tables, heartbeats, and the index of outcomes. Any other record is blanked, unless the token may read one of its ordinary tags. Scans use the same filter. A new tag of the dispatchers is thus hidden by default. A token for the whole log still sees everything.

**Test:** `test_the_right_to_list_shows_no_schedule_or_function` in `tests/dispatcher/test_tenants.py`.
