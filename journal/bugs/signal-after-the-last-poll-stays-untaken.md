# A signal after the last poll stays untaken

**Found by:** A model. It is open.

**How it showed:** A till drained its deposits, and booked the sum in a step. A deposit during that step was accepted, and the till completed without it.

**Why it is open:** While the step runs, the history is [that of a loop which will poll again](awaited-child-drops-accepted-signals.md), so the signal can't be refused.

**Test:** The case of this name, which is expected to fail.
