# A TypeScript `finally` block lost the steps that it awaits later

**Found by:** A model testing the SDKs. The release before loses these steps too.

**How it showed:** `finally { const jobs = items.map(free); await Promise.all(jobs); }`. If a cancel came during a step of the `try` block, the jobs were stopped. If it came at a wait there, and another branch passed it on, they were dropped. Written as one statement, they were made.

**Cause:** `placeAt` counted a call as awaited by a later statement only in a `catch` block.

**Fix:** A call in a `finally` block also counts if the block assigns or pushes it, and uses that name later. It counts only while the block is waiting, and not if it enters the block's function again.

**Tried in vain:** The rule of `catch` blocks, by which any later `await` will do. A job that a limiter starts from `finally` then runs after the cancel. And a stored step that loses a race there [holds the result](race-in-finally-holds-the-result.md). Both have tests.

**Left:** A call that is stored by a callback, as in `items.forEach((it) => jobs.push(free(it)))`, or by another method than `push`, still needs `cancellable: false`. So does one that the block returns without an `await`, and any in code that is compiled for ES2016.

**Cost:** A cancel no longer stops ordinary work that is stored so. If the cancel finds the block waiting, a stored step that later loses its race holds the result. Both reasoned. No record changes.

**Test:** The case of this name, and `STORED` in `tests/sdk/node_compensations.js`, whose five shapes fail without the fix.
