# A cancel stopped a TaskGroup in a `finally` block

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**How it showed:** `try: ship finally: async with TaskGroup() as group: group.create_task(free)`. A cancel came during the shipping, which returned. The group's steps raised `Cancelled`, and the reservations stayed. With `gather` they were made.

**Cause:** `_handling_lines_of` left out the line of every `with`, because its exit is a handler even outside a `finally` block. A group's body waits for its tasks at that very line. The steps of any other manager's entry and exit were missed in the same way.

**Fix:** That line counts if the entry of the `with` is in a handler too, as it is in one copy of each `finally` block. Nothing else was tried.

**Cost:** If such a group fails, it now lets its other tasks finish the steps that they are in, as it did if an error had reached the block. So a step whose service is down holds the failure until the service is back, as [the loser of a race](race-in-finally-holds-the-result.md) does (run with a step that hangs). Loops of steps in such a group still stop, also in an inner group or a task of their own (run). The old bug was worse, since it lost the cleanup for good. No record changes.

**Test:** The case of this name, and `test_the_entry_and_exit_of_a_with_belong_to_the_block_around_it` in `tests/sdk/test_handler_frames.py`. That fails without the fix, and passed on Python 3.11 to 3.14.
