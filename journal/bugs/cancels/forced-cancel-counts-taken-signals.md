# A forced cancel counted taken signals

**Found by:** A model acting as a tester.

**How it showed:** Ten signals waited at a suspension, and the next run took six. After `cancel --force`, `untaken` had four, but `untaken_count` was 10.

**Cause:** The count was the last suspension's, plus the later signals.

**Fix:** Each counted signal that is taken lowers it. Bounding it by the signals that the engine had read was wrong, since a checkpoint may count others.

**Cost:** None.

**Test:** The case of this name.
