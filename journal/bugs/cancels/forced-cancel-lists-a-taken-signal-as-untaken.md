# A forced cancel lists a taken signal as untaken

**Found by:** A model acting as tester.

**How it showed:** A workflow had `tip` waiting, took `payment`, credited it, and then kept failing. After `cancel --force`, `show` gave a count of 2 and the list `[payment]`. Refunding by that list pays the wrong one.

**Cause:** Only a replay knew which signals had been taken. The engine wrote the last suspension's count with an empty list, and readers added every later signal.

**Fix:** A run's next claim, `counts/` record or suspension names the last signal that it has taken of each event. At a forced end, the engine reads the round and its backlog, and lists the rest. Two other ways were only reasoned. The steps' counts of waits include those that timed out or were dropped, and overlapping steps have none. A whole list in each claim would take up to 15 KB a step while a backlog is drained.

**Cost:** About 20 bytes for each signal, no further append, and a second read of the round at a forced end. A function on the SDK of 0.4.0 still gets the old list. A signal still counts as untaken if all that has followed from it is a signal that was sent beside other operations.

**Test:** The case of this name, and the three stories of forced ends in `tests/sdk/test_workflow_ends.py`.
