# A cancel of many TaskGroups freezes the function's process (open)

**Found by:** A model testing the SDKs. The release before is right (run).

**Promise:** A cancel never stops a compensation, and a started workflow's function is called until it has seen the cancel.

**How it shows:** An asyncio workflow gathers parcels, each with a `TaskGroup` of its own, and refunds each after a cancel. With 1,000 parcels the release before takes 0.4 s. Now no refund has begun after 40 s, and the process serves no other workflow meanwhile. With 300 it takes 7 s. These are measured.
No cancel is needed. If a step of each group is declined and its task refunds, 500 groups take 15 s in place of 0.2, and 1,000 take over 80 s in place of 0.4.

**Cause:** `Turns.release` lets one held group go on at a time. Before each, `AsyncRun._groups_to_tell` asks `has_compensations` of every held group, and each answer looks at all pending operations and tasks.
So the work grows with the cube of the groups, all in one callback of the event loop.

**Fix:** None. Only the youngest group that may go on is needed, and the pending operations could be kept by group. Neither was tried.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail. It compares CPU time with that of the same workflow without groups.
