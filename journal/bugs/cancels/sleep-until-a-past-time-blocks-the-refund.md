# A sleep until a past time blocked the refund

**Found by:** A model acting as tester.

**How it showed:** A length that came from a recorded clock was negative, so every run failed, also after a cancel.

**Cause:** Negative lengths were refused.

**Fix:** They count as 0, for sleeps and timeouts.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
