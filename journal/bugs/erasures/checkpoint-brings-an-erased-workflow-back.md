# A checkpoint brought an erased workflow back

**Found by:** a model acting as a tester.

**How it showed:** A workflow with frequent checkpoints went on after its erasure, and kept writing the erased state.

**Cause:** A checkpoint landed past the erasure, and [the result that ends such a workflow never won](erased-workflow-goes-on-charging.md).

**Fix:** That result wins now. What the run appends in the second before it stays, so the manual says to cancel first.

**Rejected:** Having the dispatcher erase up to its result. It would destroy records past an operator's `--upto`.

**Test:** `Dispatched.AnErasedWorkflowEndsThoughItsRunKeepsAppending` in tests/dispatcher/stalls_test.cc.
