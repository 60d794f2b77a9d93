# Steady signals made a workflow drain its backlog for ever

**Found by:** A model acting as tester. No release had this.

**How it showed:** A workflow ended by draining positions, which came ten times a second, and then 500 scans. It took those scans again and again, and its history grew without end.

**Cause:** [Taking a timeout back](drained-workflow-drops-accepted-signals.md) voids all later waits, so each replay appended 500 verdicts again. By then the next position had come.

**Fix:** A wait whose signal came before the newest taking back needs no verdict, since every run that may still go on has that signal. So a replay appends only for its timeouts and for new signals.
A sender can still be quicker than a replay. So after 100 takings back in a round, the result lists what is left as untaken, as release 0.4.0 did at once.

Closing the workflow at the first taking back was only reasoned. It would refuse the payment of [a replay that takes an order and goes on](../records/taken-back-poll-times-a-later-wait-out.md).

**Test:** The case of this name, and `test_a_replay_appends_nothing_for_the_signals_that_had_come_before_it` and `test_a_sender_that_overtakes_every_replay_lets_the_drain_end` in `tests/sdk/test_workflow_ends.py`.
