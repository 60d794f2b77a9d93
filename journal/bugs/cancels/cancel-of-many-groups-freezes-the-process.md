# A cancel of many TaskGroups freezes the function's process

**Found by:** A model testing the SDKs. The release before is right (run).

**Promise:** A cancel never stops a compensation, and a started workflow's function is called until it has seen the cancel.

**How it shows:** An asyncio workflow gathers parcels, each with a `TaskGroup` of its own, and refunds each after a cancel. With 1,000 parcels the release before takes 0.4 s. Now no refund has begun after 40 s, and the process serves no other workflow meanwhile. With 300 it takes 7 s. These are measured.
No cancel is needed. If a step of each group is declined and its task refunds, 500 groups take 15 s in place of 0.2, and 1,000 take over 80 s in place of 0.4.

**Cause:** `Turns.release` lets one held group go on at a time. Before each, `AsyncRun._groups_to_tell` asks `has_compensations` of every held group, and each answer looks at all pending operations and tasks.
So the work grows with the cube of the groups, all in one callback of the event loop.

**Fix:** The pending operations and the tasks are also kept by group, so a question about a group looks only at its own. The search stops at the youngest group that may go on, and isn't made while the cancel is being given.

**Cost:** An entry for each operation and task in each group around it. Every held group is still asked at every turn, so the work grows with the square of the groups that are held at once. These are one run's CPU times, on a busy machine:

| 1,000 groups | seconds |
| --- | --- |
| get the cancel, and refund after the group | 0.75 |
| fail together, each with a refund under way | 4.4 |
| fail together, and their refunds queue at one semaphore of 10 | 69 |

The release before is quick in the last two, since it cancels the tasks without waiting for their refunds. Remembering each group's answer until one of its tasks runs would end the square. That wasn't tried: a stale answer would lose a refund or change a replay.

**Test:** The case of this name, which compares CPU time with that of the same workflow without groups. Two tests in `tests/sdk/test_workflow_branches.py` count function calls, which grew 7.3 times for twice the groups, and now 2.4 and 3.4 times.
