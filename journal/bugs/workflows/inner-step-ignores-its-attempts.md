# An inner step with `attempts=1` paid twice

**Found by:** A model acting as tester.

**How it showed:** Its outer step put a time limit around it, and was retried.

**Cause:** The second try took the first one's open claim for its own, since both had the run's ID.

**Fix:** [A claim belongs to one try](../../claims-bind-the-code.md).

**Test:** The case of this name.
