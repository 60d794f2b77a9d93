# A restart took the next order's ID

**Found by:** a model acting as a tester.

**How it showed:** `acme~41` was restarted as `acme~42`, and order 42 was then never shipped.

**Cause:** Any number after a tilde was taken for a restart's.

**Fix:** The number counts up only if the `restart` record shows that a restart added it. After a checkpoint that record is out of reach, and the ID gets a further `~2`.

**Test:** `test_a_number_in_the_users_own_id_is_not_counted_up` in tests/sdk/test_workflow_restarts.py.
