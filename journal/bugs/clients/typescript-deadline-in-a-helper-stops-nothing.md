# A TypeScript deadline in a helper doesn't stop a stored step

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break [the fix for a deadline in a `finally` block](../cancels/deadline-in-finally-stops-nothing.md). [Sparing stored steps](../cancels/typescript-finally-loses-its-stored-steps.md) brought it. The code before that and the release before end the workflow (run).

**Promise:** A step can be raced against a timer.

**How it shows:** A cancel comes during a `try` block. The `finally` block stores a notice, and awaits a helper that races it against a timer. The workflow doesn't end while the notice's service doesn't answer.

**Cause:** The SDK sees only a race that is written out in the block. So the notice is spared, and the timer's cancel waits for it.

**Fix:** None. Give the step's own call a timeout, and the step `attempts`.

**Test:** The case of this name.
