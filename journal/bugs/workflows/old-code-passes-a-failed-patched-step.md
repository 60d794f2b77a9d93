# Old code passed a patched step that had failed

**Found by:** A model acting as tester.

**How it showed:** New code took a fee and lost the answers. Old code then went on, and a cancel never refunded the fee.

**Cause:** A closed claim halted no code.

**Fix:** [Every call has a claim, which binds the code](../../claims-bind-the-code.md).

**Test:** The case of this name, and `Doubt` in `tests/sdk/test_workflow_doubts.py`.
