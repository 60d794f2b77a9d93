# A workflow keeps a patch though old code recorded the step

**Found by:** A model that tried to break [the announcement of patched steps](../cancels/patched-step-lands-after-old-codes-refund.md), at 87bb190e.

**Promise:** If old code takes its path before the new one has recorded anything there, the workflow loses the patch.

**How it shows:** A step `quote` gives cents under a patch, and euros without. The new step failed, and the deploy was rolled back. Old code recorded 25, and waited.
When the new code was back, `patched` was true, and the workflow charged 25 cents for 25 euros. All three SDKs do so, with no error.

**Cause:** 47f9f82d. The patch's record goes with a run's next one. That used to be the step's outcome, and is now its `begun/`, which precedes the function.
A replay drops a patch only if some record doesn't fit. Both paths use the same name here, as the manual advises for a step whose effect must not be repeated.

**Earlier code:** The Python SDKs of that commit's parent and of a4a6fed are right.

**Fix.** 47f9f82d is undone, since it made more harm than it ended.

**Cost.** [Its bug](../cancels/patched-step-lands-after-old-codes-refund.md) is open again.

**Test.** The case of this name, which fails at 47f9f82d.
