# A restart kept a refund inside the failed step

**Found by:** a model acting as a tester.

**How it showed:** Inside one step, a workflow charged, failed to book, and refunded. A plain restart delivered on that refund.

**Cause:** The copy dropped the inner failure, and kept the inner successes that followed it.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). The cut moves back to that failure, so the refund counts as a later success.

**Test:** `Copies.EndBeforeTheFirstInnerFailureThatTheyLack` in tests/dispatcher/history_copy_test.cc.
