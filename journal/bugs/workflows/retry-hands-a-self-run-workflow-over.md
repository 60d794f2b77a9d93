# A retry handed over a workflow that its own process ran

**Found by:** a model acting as a tester.

**How it showed:** After a retry, the cluster called other code for a script's workflow, which charged and ended it.

**Cause:** Any workflow with a checkpoint passed for one that the cluster runs.

**Fix:** A retry goes by the checkpoint's `started`, or by the start itself.

**Test:** `Requests.ARetryDoesNotHandOverAWorkflowThatHasMadeACheckpoint` in tests/dispatcher/requests_test.cc.
