# A cancel lost the refund if a paced step awaited its limit

**Found by:** A model acting as tester.

**How it showed:** The same shipment refunded if its limit had a free place, and kept the charge if not.

**Cause:** A sleep that was running at the cancel paced no limited step. That exception kept it from running into a charge.

**Fix:** [Trying the sleep's end](cancelled-order-charges-beside-a-failing-step.md) does that now, so the exception is gone.

**Test:** The case of this name, and `tests/sdk/test_workflow_cancels.py`.
