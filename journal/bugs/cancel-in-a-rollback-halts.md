# A cancel during a rollback halts the workflow, with no refund (open)

**Found by:** A model that tried to break [the announcement of patched steps](patched-step-lands-after-old-codes-refund.md), at 87bb190e. That fix names it as a cost.

**Promise:** A workflow loses a patch under which nothing was recorded, and a cancel lets it compensate.

**How it shows:** A new step under a patch only failed, and its process was ended. The order was cancelled before old code had its first call. Old code then stopped with `HistoryMismatch` at every run, and never refunded, in all three SDKs.

**Cause:** 47f9f82d. After a cancel, a `begun/` binds until some run has gone on, even if no run can still be in that step. After a rollback no code has the step.

**Earlier code:** The Python SDKs of that commit's parent and of a4a6fed refund.

**Fix and cost:** None has been tried. It could bind only while a twin may be calling, as a cancel already asks of other steps.

**Test:** The case of this name, which is expected to fail.
