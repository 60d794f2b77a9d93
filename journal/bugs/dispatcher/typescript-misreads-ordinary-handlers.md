# TypeScript misread two ordinary handlers

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** A cancel stopped the second step of a helper, if the `catch` block kept the helper's promise and awaited it in its next statement, or if the code was compiled for ES2016.

**Cause:** A helper counted only if the statement that called it had an `await`. ES2016 has `yield` for that, and the compiler's own functions beneath the workflow's on the stack.

**Fix:** Any later `await` of the block will do, as will a `yield`. The functions that resume a generator are left out. In ES2016, an async callback of `.catch` still counts only for its first step.

**Cost:** None. Reasoned.

**Test:** `tests/sdk/node_compensations.js`, which now runs its shapes compiled too.
