# A transaction within the limits was refused as too large

**Found by.** A model acting as a tester.

**How it showed.** 32 keys of 60 KB failed with `too_large`.

**Cause.** Its commit is one call, and each call's body had the limit of a record.

**Fix.** A commit's body may have 2.25 MiB.

**Test.** `test_a_transaction_has_room_for_the_most_keys_of_the_largest_size` in tests/objects/test_state.py.
