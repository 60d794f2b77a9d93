# A cancel during a rollback halts the workflow, with no refund

**Found by:** A model that tried to break [the announcement of patched steps](../cancels/patched-step-lands-after-old-codes-refund.md), at 87bb190e. That fix names it as a cost.

**Promise:** A workflow loses a patch under which nothing was recorded, and a cancel lets it compensate.

**How it shows:** A new step under a patch only failed, and its process was ended. The order was cancelled before old code had its first call. Old code then stopped with `HistoryMismatch` at every run, and never refunded, in all three SDKs.

**Cause:** 47f9f82d. After a cancel, a `begun/` binds until some run has gone on, even if no run can still be in that step. After a rollback no code has the step.

**Earlier code:** The Python SDKs of that commit's parent and of a4a6fed refund.

**Fix.** 47f9f82d is undone, since it made more harm than it ended.

**Cost.** [Its bug](../cancels/patched-step-lands-after-old-codes-refund.md) is open again.

**Test.** The case of this name, which fails at 47f9f82d.
