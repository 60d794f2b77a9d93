# A restart of an old workflow charged twice

**Found by:** a model acting as a tester.

**How it showed:** Under 0.3.0 a workflow failed while its charge was under way. The refusal named only the harmless step, and the forced restart charged under a new key.

**Cause:** That release recorded no calls, so the copy knew nothing of the charge.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). An older history is refused unless its first claim precedes the cut.

**Test:** `Copies.AreRefusedIfAReleaseWithoutClaimsRanUpToTheCut` in tests/dispatcher/history_copy_test.cc.
