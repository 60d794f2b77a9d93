# A restart after a restore repeated a lost step

**Found by.** A model acting as a tester.

**How it showed.** A restore lost an order's approval and its charge, so the order timed out and failed. Its restart needed no force, and charged again under a new key.

**Cause.** A restart weighed only the recorded steps, and the lost ones have no record.

**Fix.** The result of such a workflow already says that a restore has cut its history. That now counts as a risk, which needs force.

**Test.** `Copies.OfAHistoryThatARestoreHasCutNeedForce`, and the case of this name.
