# In TypeScript, a limiter's jobs charged after the cancel

**Found by:** A model testing workflows on real processes.

**How it showed:** Five parcels were charged two at a time. The workflow refunded the two on its cancel, while the limiter let the next ones in, which stayed charged.

**Cause:** A queued job has no operation that could get the cancel, and [looks like a worker that is handed a refund](queued-branches-charge-after-the-cancel.md).

**Fix:** The SDK needn't know which it is. It defers such a step while the handlers compensate. If the workflow then ends, nobody needed it. If nothing else can go on, it is called.
Deferring changes no order of outcomes, so runs needn't agree on it.

Node's promise hooks show two signs. One is a branch that has waited since before the cancel, and is woken by a call of `resolve` from outside a handler. If the workflow has its result, or a `catch` block is still waiting, as for a
place at the same limiter, that step is recorded as cancelled, so that its own handler runs. The other is a step that no resumed function awaits, as when a limiter calls its next job. That one is only deferred.

| charges after the cancel, of 4 queued jobs | no handler | the handler refunds | it refunds through the limiter | `allSettled` |
| --- | --- | --- | --- | --- |
| before, with any of these | 0 or 1 | 3 | 3 | 3 |
| p-limit 6, async-mutex | 0 | 0 | 0 | 3 |
| p-limit 3, p-queue 8, a chain of promises | 0 | 0 | 3 | 3 |

What is left is [still open](typescript-settled-limiter-charges-after-the-cancel.md).

**Cost:** Deferred steps are called one at a time. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_limiters_jobs_charge_nothing_while_a_handler_refunds`.
