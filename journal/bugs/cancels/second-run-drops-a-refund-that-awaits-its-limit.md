# A twin made a run drop a refund

**Found by:** A model acting as tester.

**How it showed:** The refund waited for its limit when its group failed. A twin went two steps further, and the first run ended the workflow without the refund.

**Cause:** A rule for format 4, which dropped steps without a record, was applied to all histories.

**Fix:** It applies only where such a release may have run, or if the history fits no other way.

**Test:** The case of this name.
