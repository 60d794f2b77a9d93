# An old run started a forgotten child again

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A run was frozen before it started a parcel. Its twin started that, and the parcel was delivered and forgotten. The old run woke and started
it again, and it refunded.

**Cause:** The run decided by the history that it had read, but its append was dated when it was made, after the trim. So the shard had nothing to refuse it by.

**Fix:** A run takes a date before its first read, and every append that has no condition on its own history carries that date. The shard refuses it if a trim
may since have taken a record with that ID, or the records of a released tag. The run then takes a new date, reads on, and decides again. If its own history is
gone, that read ends it.

**Cost:** A run asks for the date first, which is one round trip unless its client has a fresh one. Reasoned. With `hold=False`, an old run's record that no
twin has written can still reach a later workflow of that ID.

**Tried in vain:** Refusing in the shard every append that is older than a forgetting of its tag. No test could tell the difference, since a released hold
already has that effect, so it was taken out.

**Test:** `tests/sdk/test_workflow_old_runs.py`, `test_it_starts_no_forgotten_child_again`.
