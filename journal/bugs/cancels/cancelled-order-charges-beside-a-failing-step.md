# A cancelled order charged, since another branch's step kept failing

**Found by:** A model acting as tester.

**How it showed:** The cancel came in the cooling-off sleep. The sleep ended all the same, and the order charged and completed.

**Cause:** A plain sleep ended beside any claimed step, since it might pace that.

**Fix:** Its end is only tried. If another operation follows at once, the round is replayed with the sleep interrupted. [The rule](../../rules-of-the-replay.md#sleeps) has the options.

**Cost:** Each such sleep costs every later run one more replay. A plain deadline that leads to a further step waits for its own step, or for `stop_steps`.

**Test:** The case of this name, and `tests/sdk/test_workflow_cancels.py`.
