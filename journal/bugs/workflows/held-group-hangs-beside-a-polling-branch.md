# A failed TaskGroup never ends beside a branch that keeps making steps

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** docs/protocol/compensations.md: one deferred step at a time goes on while a handler waits for a lock, also in a held group, and "other branches go on".

**Harm.** The group is never told of its failure. The refund is never made, the workflow never ends, and its history grows for ever.

**How often.** Every time (asyncio). It passes without the polling branch.

**Cause.** c319bda let branches outside a held group go on, but `admit_one_of` (`_compensations.py:50-55`) still admits a deferred step only if *all* of the workflow's work is deferred, and `are_unfinished` (line 30) holds the group while there is work anywhere. A branch outside that always has work pending until the group is over blocks both.

**Previous release.** It ends the workflow (`--old`), though without the refund.

**Fix.** A held group no longer waits for other branches that can't help it. A suspended coroutine keeps the `__aexit__` of each `async with` that it is in, so `gc.get_referents` shows who holds a `Lock`. A `Semaphore` [no longer counts](../cancels/failed-group-drops-a-refund-behind-a-semaphore.md).
If only the group's own tasks hold what its handlers await, and those await the context, then it acts as if it were alone: a deferred step goes on, or, if it has none, it is told of its failure, and [cancels the handler last](../cancels/failed-group-drops-a-refund-behind-a-lock.md).
Otherwise its deferred steps go on once the workflow has begun 1,000 more operations. Both depend only on the code and the outcomes so far, so a replay releases the group at the same point.

**Tried in vain.** On paper: admitting a step at once makes a needless charge if the holder is outside the group, and releasing the group after a count loses the refund. So [a part stays open](../state/held-group-hangs-at-a-lock-taken-by-hand.md).

**Cost.** A pass over the tasks' frames in each turn while a held group's handler is blocked. A deferred step is made needlessly if a branch outside keeps the lock for 1,000 operations, as it already was if that branch slept (reasoned).

**Test.** The case of this name, and the two stories of `beside_a_poller` in `tests/sdk/test_workflow_cancels.py`.
