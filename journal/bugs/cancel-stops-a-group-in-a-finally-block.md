# A cancel stopped a TaskGroup in a `finally` block

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**How it showed:** `try: ship finally: async with TaskGroup() as group: group.create_task(free)`. A cancel came during the shipping, which returned. The group's steps raised `Cancelled`, and the reservations stayed. With `gather` they were made.

**Cause:** `_handling_lines_of` left out the line of every `with`, because its exit is a handler even outside a `finally` block. A group's body waits for its tasks at that very line. The steps of any other manager's entry and exit were missed in the same way.

**Fix:** That line counts if the entry of the `with` is in a handler too, as it is in one copy of each `finally` block. Nothing else was tried.

**Cost:** At first such a group awaited its tasks' steps when it failed, so [a deadline stopped nothing](deadline-in-finally-stops-nothing.md). It no longer does. No record changes.

**Test:** The case of this name, and `test_the_entry_and_exit_of_a_with_belong_to_the_block_around_it` in `tests/sdk/test_handler_frames.py`. That fails without the fix, and passed on Python 3.11 to 3.14.
