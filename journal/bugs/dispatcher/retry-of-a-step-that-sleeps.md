# The retry of a step failed at its own inner names

**Found by:** A model testing workflows on real processes.

**How it showed:** A step that calls `context.sleep` failed once. Its retry stopped at "uses the name twice". TypeScript counted that as the second attempt, and
gave a charged payment up.

**Cause:** Names that a step's function had claimed stayed claimed. In TypeScript, the run's failure reached the function as a rejection before the step was
dropped.

**Fix:** A later call of the same step may use its names again. Once the run has refused a step's function an operation, nothing that the function gives is
recorded or counted.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_retried_step_uses_its_inner_names_again`.
