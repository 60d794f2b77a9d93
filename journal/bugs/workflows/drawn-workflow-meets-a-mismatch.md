# A suspended run took its twin's progress for changed code

**Found by.** `test_dispatched_property.Dispatched.test_seed_14`, against the sanitized server on a busy machine, twice in about 85 runs. The test has failed CI too.

**Promise.** Unchanged code replays, and every run sees the same outcomes in the same order.

**How it showed.** A run under asyncio failed with `HistoryMismatch`, or replayed its round once more. The next run went on, so nothing was lost or halted, but the dispatcher recorded a false failure.

**Cause.** A run that suspends may still be following its tag. A twin went on after the suspension, and the follower read that just before the suspension's own answer came. The run then ended without giving those outcomes to the code, and yet compared the code with the whole history, as it does at a result. TypeScript and blocking Python compare only at a result or a failure.

**How it was traced.** Load alone showed it too rarely. Pauses of up to 80 ms at random, before and after each call of the run's client, gave four failures in 113 runs of the program's first two rounds. The records showed nothing wrong. A traceback of each mismatch did: all three that were taken came from the flush after a suspension.

**Fix.** A run that has suspended doesn't compare.

**Tried in vain.**

- Reading for a fault in the order of outcomes. There was none, since the history and every replay of it were right.
- Twelve times the erasures, in case tombstones were matched to the wrong sends. 74 runs passed.

**Cost.** None.

**Test.** `test_workflow_suspensions.py` holds the answer back until the follower has read the twin's step. It fails without the fix.
