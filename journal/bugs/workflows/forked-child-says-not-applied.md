# A forked child was told `not_applied` of what its parent went on to do

**Found by.** a model testing the clients.

**How it showed.** An append waited for its date at a fork. The child got `not_applied`, and the parent appended the record.

**Cause.** The outcome went by what had been sent so far.

**Fix.** In the child, every pending call that would change the log is `unknown`, also one that is still reading the tail.

**Cost.** None.

**Test.** `test_a_forked_child_is_in_doubt_of_what_its_parent_has_yet_to_send` in `tests/sdk/test_pending_calls.py`.
