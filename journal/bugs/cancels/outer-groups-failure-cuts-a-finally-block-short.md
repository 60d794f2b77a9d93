# An outer group's failure cuts a `finally` block's tasks short

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**Promise:** A step that begins in any `finally` block is a compensation. A `TaskGroup` cancels its other tasks only once their compensations have finished.

**How it shows:** A task of a `TaskGroup` is in `finally: await asyncio.gather(clean_up(1), clean_up(2))`, with no error. Another task of the group fails. Each cleanup finishes the step that it is in, and its later steps are never made. They are made if the block awaits the cleanups in turn.

**Cause:** `Branches.is_in_finally` doesn't look at the task that started this one if any of this one's groups has failed. That is meant for a group that fails inside the block. But `Branch.groups` also has the groups around the block.

**Fix:** Only a failed group whose first task was started in a `finally` block counts.

**Cost:** A failed group now waits for such cleanups, as it does for those that the block awaits in turn. A group that is itself in an outer `finally` block still cuts an inner block's tasks short (reasoned).

**Test:** The case of this name, and `test_a_finally_block_finishes_though_a_group_around_it_fails`. Both fail without the fix.
