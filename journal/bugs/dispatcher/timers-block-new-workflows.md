# Not repeated: many timers delay new workflows

**Found by:** a model acting as a tester, in 0.3.0. After [the queues began to take turns](../../fair-calls.md), its case was still said to fail now and then. That script wasn't kept.

**Tried:** A new case lets 30,000 timers end together, and starts workflows meanwhile. It counts the sleepers that overtake each, so a stall of the machine can't fail it.
With a load average of about 190, none of about 300 new workflows in each of three runs was overtaken by more than 133, about twice the function's places.

**What remains:** A new workflow gets the next free place, and then shares a function that is full.

**Test:** `Fairness.StartsAndSignalsDoNotWaitForDueTimers`, and the case of this name.
