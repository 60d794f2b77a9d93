# In TypeScript, a limiter's jobs charge after the cancel if the workflow waits for them

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried [its own fix](typescript-limiter-charges-after-the-cancel.md) on four libraries. **It is still open,** and the release before has it too.

**How it shows:** A workflow awaits its limiter's jobs with `Promise.allSettled`, or refunds through a limiter that calls its jobs directly. After a cancel, the queued jobs charge. A job that such a limiter calls is never told of the cancel either, so its own handler doesn't run.

**Cause:** The workflow can't go on until the job's step has an outcome, so the SDK must either call it or cancel it. These two programs differ only in the step's name:

```js
first.finally(() => open());  await opened;  await context.step("charge", charge);  // The next job of a limiter.
first.finally(() => open());  await opened;  await context.step("refund", refund);  // It waits until a queue is idle, as with `onIdle`.
```

`first` is rejected with `Cancelled` in both. Neither hooks, nor `AsyncLocalStorage`, nor the text can tell them apart. Python can, because a `Semaphore` and an `Event` are different classes.

**Fix:** None. The step is called, as "later operations work as usual" has always promised. A step with `cancellable: true` is right, and so is a job that asks `context.cancelled`.

**Tried in vain:** Cancelling every step that was woken in this way. The case then passes, and `test_a_step_that_seems_queued_is_made_if_the_workflow_needs_it` loses its refund.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.
