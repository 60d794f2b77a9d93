# Partly open: one deploy runs all steps in single file

**Found by:** a model acting as a tester.

**How it showed:** Twelve workflows were in a step with `attempts=2` when their process was killed once. On its healthy successor, their steps of 1 s ran one after another, in 12.3 s against 1.1 s. Without `attempts`, two kills did the same (`--twice`).

**Cause:** Open claims make a workflow a suspect, and a function had one place for all of those.

**Fix:** The SDKs' answer 409 now says whether the step has attempts to spare. Such suspects are called in a group, which begins with one, doubles while its calls end well, and is one again after a crash. The twelve take 4.2 s.
A whole group takes the one place, so the dispatchers' heartbeats don't change. The SDK refuses to make a last attempt in a group.

On AWS Lambda no neighbour can take a last attempt, so the SDKs make it at once there. They go by `AWS_LAMBDA_INITIALIZATION_TYPE`, and only by the values that mean one call for each process. This was tested with that variable, and not on Lambda itself.

**Still open:** Elsewhere, a last attempt that follows a lost one is made alone, so the case fails without `--twice`.

**Tried:** Letting last attempts into the groups. The case then passed, in 4.2 s. But beside one step that does kill its process, 1, 1, 3, 4 and 4 of 11 healthy orders with `attempts=2` went to their fallback, in five runs.

**Why no rule does both:** After the first kill, each of the twelve histories has one open claim, whether a deploy killed the process or any one of the steps did. Suppose that a rule calls two of them, A and B, at once after a deploy. Up to then, all looks the same if A is a step that kills its process, since it hasn't been called again. So the rule calls them together there too, and the platform may give both to one process.
B's second call then dies. Either B fails though it is healthy, or it gets a third call against `attempts=2`. Both are wrong outcomes, where single file only takes time.
A second reader found that this holds wherever calls may share a process.

**Test:** `Fairness.SuspectsWithSpareAttemptsGoInGrowingGroupsBetweenThoseWithout`, `Fairness.ACrashLeavesAGroupOfOne`, a story in `tests/sdk/test_workflow_claims.py`, and the case with `--twice`.
