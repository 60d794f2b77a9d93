# A bulk cancel omitted workflows that it had cancelled

**Found by:** a model acting as a tester.

**How it showed:** One call cancelled 170 workflows and returned 123 IDs, or none after a lost answer.

**Cause:** A race with one workflow's checkpoint failed the page, and its repeat no longer found those that had ended.

**Fix:** See [What a bulk call reaches](../../bulk-calls.md). The engine tries that one row again, and a repeat names what was cancelled since its date.

**Test:** `test_a_bulk_call_spares_later_matches_and_its_repeat_names_the_same` in tests/dispatcher/test_finding.py.
