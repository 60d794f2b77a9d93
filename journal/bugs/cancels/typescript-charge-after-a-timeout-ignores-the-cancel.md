# In TypeScript, a step after a caught error couldn't be cancelled

**Found by:** A model that tried to break the fixes of cancelling.

**How it showed:** A workflow let a wait time out, left its `catch` block, and charged. The bank was down, the customer cancelled, and the charge was retried until it was made.
The release before made no such charge.

**Cause:** [The fix for a dropped refund](cancel-ends-a-refund-with-another-cause.md) took every step that began in the turn of an error for a compensation.
`catch { await refund }` and `catch {} await charge` leave the same history, and make the same promises in the same order.

**Fix:** The two differ only in their text, so the SDK reads that. From a run's first error on, it notes the stack at each operation, and at each `await`, so that a
helper keeps its callers. When a cancel or a result makes it matter, it gets the script from V8 through a local inspector session, and finds the block by tokens and brackets.
The file on disk wouldn't do, since a loader may have compiled it.

So all three SDKs have one rule, and the later steps of a `catch` block need no mark any more. A function that a handler calls and doesn't await counts only for its first step: that is how a limiter
starts its next job, and one declined card would otherwise shield all the rest. Without the text, the earlier rule holds.

An explicit `cancellable` overrules all this, either way. And the text only chooses what a live run calls: a run whose history goes on past its result follows that, whatever it sees.

**Cost:** Replaying a step took 7 to 10 µs, and still takes about 10 before the run's first error. After it, it takes about 40. Measured on a shared machine, with 3,000 steps.
A step that is called costs an append, of a millisecond or more. The tests also passed on Node 18 and 24.

**Tried in vain:** On paper:

- Going by the kind of error. A refund follows a `WaitTimeout` as often as a charge does, and a charge follows a declined coupon.
- Going by whether the step was reached before the cancel. Both were.
- V8's own asynchronous stack. It ends at a promise with two reactions, and the SDK adds one to each.

A first version asked whether a `catch` block lay *before* the step. In a loop that charges and then waits, it lies after.

**Test:** `tests/sdk/node_compensations.js` has 29 shapes of code, and `node_texts.js` resumes histories with other texts, and with none. Also `tests/sdk/test_workflow_cancels.py`, `test_a_step_after_a_handler_is_no_compensation`.
