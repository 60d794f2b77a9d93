# A TypeScript `finally` block loses the steps that it awaits later (open)

**Found by:** A model testing the SDKs. The release before loses these steps too.

**Promise:** A step that a `finally` block awaits is a compensation, and a cancel never stops one.

**How it shows:** `finally { const jobs = items.map(free); await Promise.all(jobs); }`. If a cancel comes during a step of the `try` block, the jobs are stopped. If it comes at a wait there, and another branch passes it on, they are dropped. Written as one statement, they are made.

**Cause:** `placeAt` counts a call as awaited by a later statement only in a `catch` block.

**Fix:** None. Give such steps `cancellable: false`.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
