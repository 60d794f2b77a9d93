# A token that may only append lost the dead letter that it put back

**Found by.** A model that tested an earlier fix.

**How it showed.** Its `put` was a `duplicate`, and the letter was then acknowledged.

**Cause.** [The search for the letter](../state/dead-letter-that-is-put-back-is-lost.md) had the caller's rights, and took `forbidden` for none.

**Fix.** It has the engine's rights. The append keeps the caller's.

**Test.** `test_the_right_to_append_is_enough_to_put_a_dead_letter_back` in tests/objects/test_rights.py.
