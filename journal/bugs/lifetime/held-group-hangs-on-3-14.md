# On Python 3.14 a failed group hangs beside a polling branch

**Found by:** A model that ran the cases of cancelling under Python 3.14.8 and Node 26. The others that it ran passed.

**Promise:** A handler in a failed `TaskGroup` doesn't wait for other branches if only the group's own tasks hold its lock, by `async with`.

**How it shows:** As in [the case that was fixed](../workflows/held-group-hangs-beside-a-polling-branch.md): the refund isn't made and the workflow doesn't end, while the poller keeps making steps. By the code, that lasts for 1,000 operations.

**Cause:** `locks_of` finds a task's locks by their bound `__aexit__` methods among a coroutine's referents. On 3.14 it finds none (run), since `async with` keeps the function and the lock apart.

**Fix:** It also takes the referent that follows the unbound function.

**Cost:** None.

**Test:** The case of this name, and `test_a_tasks_locks_are_those_that_it_has_entered`. Both failed under Python 3.14, and pass there now. CI has no such Python.
