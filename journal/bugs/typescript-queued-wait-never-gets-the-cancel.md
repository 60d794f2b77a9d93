# In TypeScript, a queued job that begins with a wait never gets the cancel

**Found by:** A model that tried to break the second set of fixes of cancelling. **It is still open,** and the release before has it too.

**How it shows:** Three charged parcels take turns at p-limit to wait for customs. After a cancel only the first is refunded. With `Promise.allSettled`, the workflow also goes on waiting.

**Cause:** The other two have no operation when the cancel is given, and their waits are "later operations".

**Fix:** None. Such a job must ask `context.cancelled`.

**Tried in vain:** On paper only. A queued *step* is [recorded as cancelled](typescript-limiter-charges-after-the-cancel.md), so runs needn't agree on whether it was queued. A wait has no such record, so a replay would depend on
the code's text, unless the format changed. It would also end the wait of a branch that [only looks like a job](typescript-settled-limiter-charges-after-the-cancel.md).

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
