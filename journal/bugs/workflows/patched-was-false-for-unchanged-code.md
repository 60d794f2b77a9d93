# `patched` was false for unchanged code

**Found by:** `sdk.dispatched_property`, once, with seed 91 and delayed signals. A model acting as tester then read the code, and forced two races.

**How it showed:** A workflow that only the patched code had run took the old path of a patch that followed a sleep. The failure left no history, and about twenty reruns passed. The second race below fits that seed's program (reasoned).

**Cause:** A workflow lacks a patch if the history has gone on without it. Two kinds of record looked like that, though their run hadn't seen the sleep's end.

1. A suspension shares its batch with the records of earlier patches. If a sleep ran out while that batch was on its way, it ended at the first of them, so the suspension lay past it.
2. The first operation to begin when none is pending records the counts of the waits, under its own key. asyncio begins the outermost branch first, and TypeScript the innermost. So a run in the other language never reached that record, and took it for old code's if it lay past the sleep's end.

The first guesses were a rider that a checkpoint had lost, and a late signal of an earlier round. Reading ruled out the first, and the second needs an erasure within the signal's delay.

**Fix:** A suspension's ID names the last record that its run had read, so it counts only if that includes the last outcome. Every sleep and wait now reaches its `waits/` record, whether it begins first or not. No format changes.

**Cost:** One hash for each sleep or wait that begins beside another operation, in a round that has waited.

**Test:** `tests/sdk/test_workflow_patches.py`. Both stories fail without the fix, under asyncio and in TypeScript.
