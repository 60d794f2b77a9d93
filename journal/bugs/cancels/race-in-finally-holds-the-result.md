# A step that loses a race in a `finally` block holds the result

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the fix for `finally` blocks](cancel-stops-a-finally-block.md). That fix, e515df89, brought it. Its parent and the release before are right (run).

**Promise:** A `finally` block that no error has reached counts only while it lasts, and an ordinary step stops with the result.

**How it shows:** `finally { await Promise.race([notify, sleep]) }`, or the same with `asyncio.wait`. The notice's service is down, the timer wins, and the workflow returns. It gets no result, and retries the notice without end. No cancel and no error is needed.

**Cause:** A step that begins in the block stays a compensation after the block has ended, and the result waits for compensations. Python decides it once, in `_begin_step`. TypeScript's `isInFinally` doesn't ask whether the block still lasts if the step is called directly from it.

**Fix:** None. Such a step could hold the result only while its block lasts, or only after a cancel. Neither was tried. The earlier fix stays, because the cleanup that it saves was lost for good, and this result comes once the service is back.

**Cost.** None, since nothing was changed.

**Related:** While a step of such a block keeps failing after a cancel, the other branches aren't given the cancel, so their refunds wait until it succeeds (run). A step with `cancellable=False` did that before.

**Test:** The case of this name.
