# An unheld run hardly advances beside steady signals

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Harm.** With three senders that each send one signal after another, 8 of 50 steps are recorded in 20 s. Held, or with the previous SDK, all 50 take 2 s. The result needs the same luck, and the unheld history may be trimmed meanwhile.

**How often.** Every time (blocking Python; TypeScript has the same code).

**Cause.** dfeac0c. `_recorder.py:191-197` retries a conditional append without bound if `_needs_conditions()`, as does `append_now` (70-76).

**Previous release.** Right (`--old`).

**Fix.** The condition stood in for something that a date couldn't show. Now the shard refuses a dated append without a condition if the tag's `input` was kept at that date, and a forgetting has passed it since.
An unheld run therefore drops its condition after a conflict, as a held one does, while its date is no later than its input. Past that, the tag has lost records and takes no more signals.

**Cost.** One more lookup of an ID, only for an append that a forgetting has overtaken (reasoned). The first checkpoint of an unheld workflow keeps its condition, as in earlier releases.

**Test.** The case of this name, `test_steady_signals_stop_no_unheld_run` in `tests/sdk/test_busy_tags.py` and its twin for Node. For the other side, `unheld-run-writes-into-the-next-workflow` and `LateCalls.AStepOfAnUnheldWorkflowDoesNotReachTheNextWorkflowWithThatId`.
