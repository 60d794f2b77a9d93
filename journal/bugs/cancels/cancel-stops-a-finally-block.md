# A cancel stops a step in a `finally` block that no error has reached

**Found by:** A model that tried to break the fixes of cancelling. The release before has it too.

**How it shows:** `try: ship finally: free`. A cancel comes during the shipping, which returns. `free` then raises `Cancelled`, and the reservation stays.

**Cause:** A step counted as a compensation while an error is handled, and here there is none. TypeScript can't see whether a `finally` block still has one, so it counted only the step that begins directly upon it.

**Fix:** A step that a `finally` block awaits is a compensation, with or without an error. Had the cancel come a moment earlier, the block would have run with the error, and its steps been made anyway.
Python compiles such a block twice, so its lines are those of a handler. TypeScript reads the text, and so notes the stack from the start of each run.

**Tried in vain:** Counting every step that such a block leads to. Three kinds don't count, and each has a test:

- A pool's next job, as in `finally { await next() }`. It shows by entering the block's function again. Otherwise no cancel would stop any job but the first.
- A branch that outlives the block, and the tasks of a group that fails in it. A [poller](../dispatcher/poller-begun-in-a-handler-never-stops.md) there would keep the workflow from ending.

**Cost:** A cancel no longer stops ordinary work that is written in `finally`, such as a loop that drains a queue, unless it has `cancellable=True`. With an error it never did.
A replayed TypeScript step takes 54 to 82 µs of CPU in place of 22 to 45, and a live one's 400 to 600 hide the difference (measured on a busy machine, 3,000 steps, three runs each). Python looks at a few frames for each operation.
In code that is compiled for ES2016, a helper's later steps still need the error or the mark.

**Test:** The case of this name, the stories of `cleans_up` in `tests/sdk/test_workflow_cancels.py`, `test_handler_frames.py` and `node_compensations.js`.
