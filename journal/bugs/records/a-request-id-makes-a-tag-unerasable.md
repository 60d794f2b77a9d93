# A request ID such as `$op/1` made a plain tag unerasable

**Found by.** A model acting as a tester.

**How it showed.** `erase` refused it as a key, and `erase --key` as no key.

**Cause.** The first went by the last record's ID alone, even if that record was another tag's.

**Fix.** It now looks behind such records for a state of the tag's own, as `erase --key` does, and that also clears a malformed state. Behind four such records in a row it still refuses, and any further append frees the tag.

**Test.** `test_no_request_id_makes_a_tag_unerasable` in tests/objects/test_state.py.
