# A workflow that drained its signals still dropped some

**Found by:** A model acting as tester.

**How it showed:** Twenty tills waited with `timeout=0` until that timed out, and returned. They left out about 36 deposits for which `signal` had returned true.

**Cause:** A signal between the last timeout and the result was only listed as untaken.

**Fix:** Nothing has followed from that timeout, so it can be taken back. The result has a condition, and if such a signal has come, the run records that and replays. Two other ways were only reasoned. Giving the timeout before it is recorded would let twins disagree about a cancel. A call that closes the inbox needs the shards' help and changed programs.

**Left:** [An awaited child](awaited-child-drops-accepted-signals.md) needed more.

**Cost:** One replay for each timeout that is taken back. Their number [has a bound](steady-signals-make-a-workflow-drain-its-backlog-for-ever.md).

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
