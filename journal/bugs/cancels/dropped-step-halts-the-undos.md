# A dropped step halted the undos

**Found by:** A model acting as tester.

**How it showed:** A booking narrowly lost a race against a signal. At the workflow's failure, every run raised `HistoryMismatch`.

**Cause:** The step is begun again before its undo, and its record's counts of waits were then compared with the final ones.

**Fix:** Such a step neither records nor checks counts.

**Test:** The case of this name.
