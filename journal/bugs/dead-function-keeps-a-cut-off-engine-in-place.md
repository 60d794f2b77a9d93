# Open: a dead function keeps a cut-off engine in place

**Found by:** A model acting as a tester.

**How it showed:** One engine was cut off from a function, and four others were down for all. The first one's workflows took 39 s, against 5 s.

**Cause:** An engine reports only the functions that it has called lately. The healthy one named a dead function that the other had never called, and so seemed no better.

**Fix:** None has been built. The cut-off engine could probe the functions that the other misses.

**Cost:** None.

**Test:** The case of this name, which is expected to fail.
