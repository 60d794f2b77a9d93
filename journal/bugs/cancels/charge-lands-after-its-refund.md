# A charge landed after its refund

**Found by:** A model testing workflows on real processes.

**How it showed:** In the manual's own example, the calling engine died while the charge was slow, and the shipment was cancelled. The bank booked the refund,
and then the charge.

**Cause:** The next run couldn't know that a twin was inside the step. It recorded `Cancelled` without calling the function, and compensated at once.

**Fix:** The dispatcher says for how long an earlier call may still run. In that time, a step that was reached before the cancel is called with its key, and its
outcome is recorded. A step that was reached after the cancel needs none of this, since every run that gets there has read the cancel. A workflow that runs
itself has no dispatcher to ask, and calls such a step once.

That alone opens the same hole the other way round: a slow run decides to stop the step, and its successor, which knows of the overlap, begins it. So a run first
records its answer as `twins/N`, and goes by the record that wins. A run that began before the cancel stops no such step, and leaves a failing one to the next.

A step that hangs would renew the overlap for ever, so it ends two timeouts after the cancel.

**Cost:** After a takeover or a timeout, a step may be called that no run had begun, and is then compensated. A failing step can delay a cancel by two timeouts.
Reasoned.

**Tried in vain:** On paper: calling every step that was reached before the cancel until it succeeds. It needs no clock, but a workflow that is stuck at a
failing step could then not be cancelled, and one that is cancelled while its function is down would still charge.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_a_refund_follows_the_charge_that_a_twin_is_making`.
