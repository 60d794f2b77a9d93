# An odd event name had a waiting workflow called without pause

**Found by:** a model testing workflows.

**How it showed:** A TypeScript workflow waited for an event whose name had half a surrogate pair. It was called hundreds of times in 5 s, and each
call added a record.

**Cause:** The dispatcher's parser refused the suspension, and one that can't be read means "call at once".

**Fix:** As for [the deep note](../cancels/forced-cancel-with-a-deep-note.md): users' JSON is read by `json::View`, which takes half pairs.

**Cost:** None.

**Test:** `JsonView.ASuspensionForHalfACharacterHasNoTimer` in tests/dispatcher/json_view_test.cc.
