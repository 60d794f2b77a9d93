# Open: a forced cancel lists a booked signal

**Found by:** A model acting as a tester.

**How it showed:** 20 of 60 accounts that were cancelled by force, while they worked through a backlog, listed a payment that the bank had booked.

**Cause:** The engine lists the signals, and then appends the result with no condition. A run's claim lands in between.

**Fix:** None has been built. A condition on the last record could starve beside a busy run. Readers could instead drop what the claims between `seen` and the result name as `taken`.

**Cost:** None.

**Test:** The case of this name, which is expected to fail.
