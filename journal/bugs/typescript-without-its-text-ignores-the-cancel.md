# Without its text, TypeScript takes a step after a caught error for a compensation

**Found by:** The model that wrote [the fix which reads the text](typescript-charge-after-a-timeout-ignores-the-cancel.md), as that fix's limit. **It is still open.**

**How it shows:** Under Node's permission model, a charge that directly follows a caught `WaitTimeout` is retried through a cancel until it is made. The release before stopped it.

**Cause:** The model forbids the inspector, and code that is compiled to ES5 has no `catch` blocks. Nothing else tells that charge from a refund in the block.

**Fix:** None. The SDK must choose, and calls the step. A charge that had been tried before the cancel is then made and recorded, so the workflow knows of it and can refund it. The release before chose the other side, and
[dropped a refund that had begun](cancel-ends-a-refund-with-another-cause.md) with nothing to show for it, which is worse. `cancellable` is right either way.

**Cost:** None beyond that choice.

**Test:** The case of this name, which is expected to fail.
