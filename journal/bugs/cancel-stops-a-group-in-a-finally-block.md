# A cancel stops a TaskGroup in a `finally` block (open)

**Found by:** A model testing the SDKs, with random workflows. The release before loses these steps too.

**Promise:** A step that begins in any `finally` block is a compensation, as is one of a task that was started there.

**How it shows:** `try: ship finally: async with TaskGroup() as group: group.create_task(free)`. A cancel comes during the shipping, which returns. The group's steps raise `Cancelled`, and the reservations stay. With `gather` they are made.

**Cause:** `_handling_lines_of` leaves out the line of every `with`, because its exit is a handler even outside a `finally` block. A group's body waits for its tasks at that very line.

**Fix:** None. Give such steps `cancellable=False`.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
