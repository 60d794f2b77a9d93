# In TypeScript, a queued job that begins with a wait never gets the cancel

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model that tried to break the second set of fixes of cancelling. **It is still open,** and the release before has it too.

**How it shows:** Three charged parcels take turns at p-limit to wait for customs. After a cancel only the first is refunded. With `Promise.allSettled`, the workflow also goes on waiting.

**Cause:** The other two have no operation when the cancel is given, and their waits are "later operations".

**Fix:** None. Such a job must ask `context.cancelled`.

**Tried in vain:** In code, about 90 lines. A limiter gives out a promise from `new Promise`, and later resolves it with the job's own, which Node's promise hooks show. A wait got the cancel if its async function was called after
the cancel, and a promise that was made by hand before the cancel then adopted that function's. Waits in a `catch` block or after `context.cancelled` were spared. A patch for each wait, `$cancel KEY`, was to keep replays independent of the text.

The case passed, and so did a refund that a handler queues at the same limiter. But this lost its refund in three runs of three, though it is marked, and today's code makes it (measured):

```js
const undo = async () => {
  await context.sleep("settle", 100);
  await context.step("refund", refund, { cancellable: false });
};
await new Promise(async (resolve) => {
  try { await context.waitFor("customs") } catch {}
  resolve(undo());
});
```

So did `.then(resolve, () => resolve(undo()))`, and the same after `Promise.allSettled`. p-limit's own code has that very shape: it catches a job's error, and resolves an older promise with the next call.
Only the file's path could tell them apart, which a bundle loses and a library's fallback shares.

**Cost:** None, since nothing was changed.

**Test:** The case of this name.
