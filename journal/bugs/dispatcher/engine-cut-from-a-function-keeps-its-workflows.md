# An engine that couldn't reach a function kept its workflows

**Found by:** a model acting as a tester.

**How it showed:** One of two engines lost its route to the function's host. Half of the workflows hadn't run after a minute, though the other engine reached it.

**Cause:** A dispatcher couldn't tell that from a function that is down, and only retried.

**Fix:** After a call without an answer, it tries to connect once a second. From the third miss on, its beats name the function. The others then try too, and say so if they get through. If it still misses after that, they [make its calls](../../errands.md) until it connects again. The new fields need cluster version 2.

**Rejected:** Stepping down without a witness. Every outage of a function would move all tables round the engines.

**Not covered:** A gateway that accepts one engine's connections and refuses its calls.

**Test:** The `CutOffFromAFunction` tests in tests/dispatcher/errands_test.cc, and the case `half-cut-engine-keeps-its-workflows --function`.
