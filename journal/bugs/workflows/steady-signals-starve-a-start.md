# Steady signals kept a workflow from starting

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** Six threads signalled a workflow that hadn't begun. Python's `start` returned only when they stopped, after 12 s.

**Cause.** A start is conditional on the last record that it has checked, and was tried in a loop with no way out.

**Fix.** After four conflicts both SDKs take a date, look for an input once more, and append with that date and no condition, [as a checkpoint does](steady-signals-starve-a-checkpoint.md). The ID `input` then keeps a second start out, and the date does if that record is trimmed.

**The same elsewhere.** The command line, HTTP and every hand-over of a self-run workflow kept their condition. They now drop it after one conflict, and the shard decides: it refuses
[a start on a tag that has lost records](../security/append-token-cannot-start-after-a-forgetting.md), and a hand-over of a workflow that has ended or hasn't begun.

**Cost.** One request for a date, after four conflicts (reasoned).

**Test.** `test_steady_signals_keep_no_start_out` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix. For the rest, `test_steady_signals_keep_no_hand_over_out`, `Requests.SteadySignalsKeepNeitherAStartNorAHandOverOut` and `Requests.AHandOverWithoutAConditionNeedsAWorkflowThatGoesOn`.
