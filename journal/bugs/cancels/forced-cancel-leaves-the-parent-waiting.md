# A forced cancel left the parent waiting

**Found by:** a model testing workflows.

**How it showed:** A child's input had a text that was cut in the middle of an emoji. `cancel --force` ended the child, and its parent waited for
ever.

**Cause:** The SDKs write half a surrogate pair as an escape. The server's parser refused the whole input, so it found no parent to tell.

**Fix:** As for [the deep note](forced-cancel-with-a-deep-note.md): users' JSON is read by `json::View`, which takes half pairs.

**Cost:** None.

**Test:** `test_a_parent_hears_of_a_child_whose_input_has_half_a_character` in tests/dispatcher/test_odd_bytes.py.
