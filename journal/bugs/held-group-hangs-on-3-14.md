# On Python 3.14 a failed group hangs beside a polling branch (open)

**Found by:** A model that ran the cases of cancelling under Python 3.14.8 and Node 26. The others that it ran passed.

**Promise:** A handler in a failed `TaskGroup` doesn't wait for other branches if only the group's own tasks hold its lock, by `async with`.

**How it shows:** As in [the case that was fixed](held-group-hangs-beside-a-polling-branch.md): the refund isn't made and the workflow doesn't end, while the poller keeps making steps. By the code, that lasts for 1,000 operations.

**Cause:** `locks_of` finds a task's locks by their bound `__aexit__` methods among a coroutine's referents. On 3.14 it finds none (run), since `async with` keeps the function and the lock apart.

**Fix:** None.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which needs Python 3.14 and is expected to fail there.
