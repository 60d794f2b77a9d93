# A dead function kept a cut-off engine in place

**Found by:** A model acting as a tester.

**How it showed:** One engine was cut off from a function, and four others were down for all. The first one's workflows took 39 s, against 5 s.

**Cause:** An engine reports only the functions that it has called lately. The healthy one named a dead function that the other had never called, and so seemed no better.

**Fix:** Engines no longer compare what they miss. Each function by itself gets its calls from an engine that reaches it, as [errands](../../errands.md). The case then took 6 s, as its control did.

**Test:** `CutOffFromAFunction.OneThatIsDownForAllChangesNothing`, and the case of this name.
