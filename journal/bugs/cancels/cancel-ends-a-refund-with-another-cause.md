# A cancel ended a refund that had another cause

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A refund after `WaitTimeout` was being retried when a cancel came. 20 of 20 shipments ended as cancelled and charged.

**Cause:** A cancel stopped every step until the workflow had been given it.

**Fix:** In TypeScript it doesn't stop a step that begins in the turn in which the workflow is given an error. In Python, it doesn't stop any step that begins while an
exception is handled, or in a task that was started then. A step can also say `cancellable=False`. Whether a step was cancelled is recorded, so runs needn't
agree on any of this.

In TypeScript, the second and later steps of a `catch` block needed that option. `catch { await a; await b }` and `catch { await a } await b` looked the same to the
SDK, until [it read their text](typescript-charge-after-a-timeout-ignores-the-cancel.md).

**Cost:** One more step may run after a cancel, in answer to an error. A compensation that always fails holds the cancel up until it is mended, or the cancel is
forced. Reasoned.

**Tried in vain:** On paper: shielding every step from an error up to the next wait, which would need no option. A loop that bills many customers, and catches
one declined card, would then ignore a cancel to its end.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_compensation_with_another_cause_finishes`.
