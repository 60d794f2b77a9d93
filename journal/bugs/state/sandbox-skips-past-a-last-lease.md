# In a sandbox, skipping past a job's last lease made no dead letter until the next `take`

**Found by:** A model acting as a tester.

**Cause:** A queue without calls slept until the lease's end in real time.

**Fix:** In a sandbox it looks at the skipped time ten times a second.

**Test:** `test_leases_and_delays_go_by_it`, in tests/sdk/test_sandbox.py.
