# A cancel stops a step in a `finally` block that no error has reached

**Found by:** A model that tried to break the fixes of cancelling. **It is still open,** and the release before has it too.

**How it shows:** `try: ship finally: free`. A cancel comes during the shipping, which returns. `free` then raises `Cancelled`, and the reservation stays.

**Cause:** A step counts as a compensation while an error is handled, and here there is none. TypeScript can't see whether a `finally` block still has one, so it counts only the step that begins directly upon it.

**Fix:** None. `cancellable=False` is right, and the manual asks for it there.

**Tried in vain:** On paper only: counting every step of a `finally` block. A pool starts its next job there, as in `finally { await next() }`, so no cancel would stop any job but the first.
TypeScript would also have to note the stack at every step of every workflow.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
