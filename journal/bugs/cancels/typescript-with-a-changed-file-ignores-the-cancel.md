# With neither the inspector nor the file, TypeScript takes a step after a caught error for a compensation

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** The model that wrote [the fix which reads the file](typescript-without-its-text-ignores-the-cancel.md), as that fix's limit.

**How it shows:** A charge that directly follows a caught `WaitTimeout` is retried through a cancel until it is made. The release before stopped it. That takes code which is compiled to ES5. Or Node forbids the inspector, and a loader has compiled the file, or it has changed since.

**Cause:** Nothing but the text tells that charge from a refund in the block.

**Fix:** None. The SDK must choose, and calls the step. The charge is then recorded, so the workflow knows of it and can refund it. The release before chose the other side, and
[dropped a refund that had begun](cancel-ends-a-refund-with-another-cause.md) with nothing to show for it, which is worse. `cancellable` is right either way.

**Cost.** None, since nothing was changed.

**Test:** The case of this name.
