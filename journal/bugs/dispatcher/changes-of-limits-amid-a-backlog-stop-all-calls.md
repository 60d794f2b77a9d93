# Changes of limits amid a backlog stopped all calls

**Found by:** A model that wrote none of the product, on the real programs, while it tested the fix of [another bug](engines-restart-amid-a-backlog-never-settles.md). No release has it.

**How it showed:** With 300,000 queued workflows, a script set limits in a loop for 15 s. No function got a call for 14.9 s, not even one without a backlog. Under 0.6.0 the longest pause was 0.7 s.

**Cause:** Each change of the limits or the functions asked for a sweep of the queues, and nothing is taken from a queue until its sweeps are over. Changes that came faster than a sweep kept one under way for good. They also sent each review back to its beginning.

**Fix:** A change only notes that the workflows need routing again. That begins once the last sweeps and reviews are over, so changes share a round, and calls go on during each round's reviews. A workflow that is taken from its old function's queue meanwhile becomes idle, and the next review queues it.

Leaving the sweep out for limits, which decide no route, would have passed the case. But registrations in a loop would still have stopped all calls, and the reviews would still never end.

**Cost:** A change that comes during a round reaches the backlog only in the next. A function that was removed or paused gets no call meanwhile.

**Test:** `Backlog.IsCalledWhileChangesKeepComing`, and the case `changes-of-limits-amid-a-backlog-stop-all-calls`.
