# Instances that registered together timed out

**Found by:** A model acting as a tester.

**How it showed:** Of 300 simultaneous calls of `register` or `set_limit`, up to a quarter timed out.

**Cause:** The registry is one record, and [a call that is older than that](../../late-api-calls.md) must get a new date. So each round had one winner, even if all wanted the same.

**Fix:** Such a call succeeds without a record if the registry already has what it wants. The winner's record follows its date, and so shuts out every earlier call just as its own would.

**Test:** `test_instances_that_register_the_same_share_one_date` in tests/dispatcher/test_registration.py.
