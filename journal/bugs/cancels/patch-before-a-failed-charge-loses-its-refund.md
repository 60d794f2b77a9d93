# A patch before a failed charge lost its refund

**Found by:** A model acting as tester.

**How it showed:** A charge had its effect and lost its answers. The guide's own fraud check was then deployed. `patched` was true, the check declined, and nothing was refunded.

**Cause:** `patched` ignored claims, and a closed claim halted no code.

**Fix:** [Every call has a claim, which binds the code](../../claims-bind-the-code.md). It also makes `patched` false.

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
