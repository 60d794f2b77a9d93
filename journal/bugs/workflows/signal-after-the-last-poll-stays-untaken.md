# A signal after the last poll stays untaken

**Found by:** A model. It is open.

**How it showed:** A till drained its deposits, and booked the sum in a step. A deposit during that step was accepted, and the till completed without it.

**Why it is open:** While the step runs, the history is [that of a loop which will poll again](awaited-child-drops-accepted-signals.md), so the signal can't be refused.

**Tried:** The signal must be refused or taken, and both were built in Python.

| fix | what broke |
| --- | --- |
| `workflow/closed` goes with the step's claim. | The case passed. But a till that waits for a deposit after the same step had that deposit refused, and timed out. |
| The timeout is taken back past the step. | Every run failed, since the step's record says how many waits preceded it. That check is needed: the step has booked a sum without the deposit, and its key lets it book no other. |

So no fix exists. Only the code after the step says whether the signal is wanted, and it can't run before the step has ended. The signal isn't lost, since `show` lists it.

**Test:** The case of this name, which is expected to fail.
