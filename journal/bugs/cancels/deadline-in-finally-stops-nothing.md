# A deadline in a `finally` block doesn't stop a step that hangs

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the fixes for [a group](cancel-stops-a-group-in-a-finally-block.md) and for [stored steps](typescript-finally-loses-its-stored-steps.md) in a `finally` block, which brought these two forms. The code before them and the release before end the workflow (run).

**Promise:** A step can be raced against a timer, and "a dropped step isn't called or retried any more".

**How it shows:** The block gives a notice one second, and its service never answers. Under asyncio a task of the notice's `TaskGroup` raises at the deadline, with no cancel or earlier error. In TypeScript a cancel came during the `try` block, and the stored notice is raced and then dropped. The block gets no further.

**Cause:** The notice is now a compensation, and a failed group waits for those. After a cancel the timer can only get the cancel, which waits for the steps under way. So the race has no winner, and dropping the loser is no way round, unlike in [the related bug](race-in-finally-holds-the-result.md).
That was so before these fixes if the notice stood in the race itself, and under asyncio too, but not in the release before (run).

**Fix, in part:** In TypeScript, a stored call doesn't count if its block passes it to `Promise.race` or `Promise.any`. It still hangs [if a helper races it](../clients/typescript-deadline-in-a-helper-stops-nothing.md).

**Tried in vain:** Under asyncio, 98563f99 let a group that fails in the block drop its tasks' unmarked steps. The case then passed, but [a refund was lost in silence](failed-group-in-finally-drops-a-refund.md), so it was undone.
This hang shows, and ends when the service answers.

**Cost:** A cancel stops such a raced TypeScript step, as in the release before.

**Test:** The case of this name under asyncio. Three shapes in `tests/sdk/node_compensations.js` fail without TypeScript's fix.
