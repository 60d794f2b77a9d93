# Failing workflows that got signals delayed healthy ones

**Found by:** a model testing workflows.

**How it showed:** 48 workflows hung in a step and went on getting signals. With 8 places and a timeout of 2 s, each healthy workflow took 10 s in
place of 0.1 s.

**Cause:** Any note put a workflow into the queue of the healthy, whatever its failures.

**Fix:** A note still ends the backoff, but a workflow with failures stays in the retries' queue. Only `workflows retry` moves it.

**Cost:** A signal or a cancel reaches a failing workflow only in its turn among the retries.

**Test:** `Dispatched.SignalsDoNotPutFailingWorkflowsAheadOfThoseThatAreWell` in tests/dispatcher/oversights_test.cc.
