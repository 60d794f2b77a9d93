# After a trim, a repeat was told its reducer's failure

**Found by.** A model acting as a tester.

**How it showed.** An order took the last of a stock. A second after a trim, its repeat raised "out of stock", which says that it hasn't counted.

**Cause.** The search for its ID found nothing. Only the append of the operation's record would have met the window of IDs, and a failed operation has none.

**Fix.** A commit carries its caller's ID. If that operation isn't in it, the engine asks the log about the ID, with an append whose condition can't hold. Asking before each turn would add a round trip to every operation on a key that is trimmed.

**Cost.** An operation whose reducer raises takes one more round trip to its shard. SDKs of 0.4.0 send no such ID, and keep the bug.

**Test.** `test_a_repeat_whose_record_is_gone_is_not_told_the_reducers_failure` in tests/objects/test_state.py.
