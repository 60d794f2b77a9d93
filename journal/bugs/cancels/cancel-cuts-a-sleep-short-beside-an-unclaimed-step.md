# A cancel cut a pacing sleep short if a run had ended before its step, and a refund was lost

**Found by:** The case `carried-chain-stops-a-paced-batch-without-its-refund`, in both SDKs and in 0.5.0.

**How it showed:** A cancelled shipment stopped at parcel 102 of 150, and never got to the wait whose handler refunds. Its history had a sleep of 50 ms, a late run's suspension 14 ms later, and the step's claim 73 ms after the sleep's start (measured).

**Cause:** After a cancel, a plain sleep ended only beside a step that had been claimed by then. A late run records a sleep and leaves its step to the next run. A crash, a limit or the gap between two steps of a branch puts a claim off in the same way.
So the cancel landed in a sleep that it could never have reached in a single run.

**Fix:** The sleep also ends beside an unclaimed step that is sure to be made, and beside a signal that is being sent. So putting a claim off has the same effect as a slow step. Steps that the cancel will stop don't count.
If the sleep was running at the cancel, [nor do](outage-lets-a-cancelled-sleep-run-into-a-charge.md) those that have a limit, or that a later wait has led to.

| option | verdict |
| --- | --- |
| A late run also claims the steps that began with a sleep | It misses crashes, limits and a branch's second step. |
| A sleep is recorded only with its step's claim | A deadline would no longer cover the wait for a limit. |
| A patch of the SDK's own | The next run claims the step before it can know that the sleep has ended. That claim lacks the patch, and so selects the old path. |
| The new rule as a belief alone | A handler of 0.5.0 may have left no record, or one with the same name as the other path's, so the replay could change sides unnoticed. |
| The sleep's record says `before_claims`, and that is a belief (chosen) | A sleep that 0.5.0 has begun replays exactly as before. The belief covers a run of 0.5.0 that interrupts a newer sleep. |

The rule reads only the round's own history, so trims, holds, erasures and late attempts don't meet it. A restart's copy keeps the field, and a restore that loses a claim no longer moves the cancel.

**Cost:** 21 bytes in each sleep's record. If a sleep begins after the cancel, and another branch's plain step waits for its limit for longer, the sleep's branch now goes on, as beside a step that is being retried. A paced batch under a limit leaves the same history, and needs that. An SDK of 0.5.0 stops with a mismatch at a round that has gone on in this way, until a newer one gets the call. These are reasoned.

**Not covered:** A sleep that 0.5.0 has begun keeps the old rule. A cancel that comes during a sleep interrupts it if its step is still waiting for a limit, since no step is under way then.

**Test:** The seven tests in `tests/sdk/test_workflow_cancels.py` whose names begin with `test_a_sleep_`. Three failed without the fix in both SDKs, and each of the others fails without one of its conditions.
