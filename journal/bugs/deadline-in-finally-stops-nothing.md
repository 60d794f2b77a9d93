# A deadline in a `finally` block doesn't stop a step that hangs

**Found by:** A model that tried to break the fixes for [a group](cancel-stops-a-group-in-a-finally-block.md) and for [stored steps](typescript-finally-loses-its-stored-steps.md) in a `finally` block, which brought these two forms. The code before them and the release before end the workflow (run).

**Promise:** A step can be raced against a timer, and "a dropped step isn't called or retried any more".

**How it shows:** The block gives a notice one second, and its service never answers. Under asyncio a task of the notice's `TaskGroup` raises at the deadline, with no cancel or earlier error. In TypeScript a cancel came during the `try` block, and the stored notice is raced and then dropped. The block gets no further.

**Cause:** The notice is now a compensation, and a failed group waits for those. After a cancel the timer can only get the cancel, which waits for the steps under way. So the race has no winner, and dropping the loser is no way round, unlike in [the related bug](race-in-finally-holds-the-result.md).
That was so before these fixes if the notice stood in the race itself, and under asyncio too, but not in the release before (run).

**Fix:** In TypeScript, a stored call doesn't count if its block passes it to `Promise.race` or `Promise.any`. It still hangs if it is raced through a helper or a second name (reasoned).
Under asyncio, a group that fails in the block no longer awaits a step that is a compensation only by that block. Groups around the block still do, and a cancel still spares it.
The deadline still stops nothing if an error has reached the block, if the step is in the group's body, or if a cancel came first (reasoned).

**Cost:** Such a group drops its other tasks' unmarked steps when it fails, and a cancel stops such a raced step, both as in the release before.

**Test:** The case of this name, `test_a_group_that_fails_in_a_finally_block_drops_a_step_that_hangs`, and three shapes in `tests/sdk/node_compensations.js`. They fail without the fix.
