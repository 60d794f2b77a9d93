# An awaited child drops accepted signals

**Found by:** A model, while it fixed [the same for other workflows](drained-workflow-drops-accepted-signals.md).

**How it showed:** A till that its parent awaited drained its deposits with `timeout=0`, and returned. Its sum left out deposits for which `signal` had returned true.

**Cause:** A child tells its parent before it appends its result, in an append that can have no condition on its own tag. Only the result turned signals away.

**Fix:** After its last polls, such a child appends `workflow/closed` on the condition that no signal has come, and the shard refuses later ones. Appending the result first was only reasoned: after a crash in between, nothing would wake the parent.

A workflow that makes a step after its last poll can still leave a signal untaken, and no default can change that. While the step runs, its history is that of a loop which polls, works and polls again, and whose signals must be accepted.

**Cost:** One more append for such a child, and one more lookup in the index for every signal. The shards refuse only from cluster version 2 on.

**Test:** The case of this name, and `test_an_awaited_child_takes_or_refuses_each_signal_too` in `tests/sdk/test_workflow_ends.py`.
