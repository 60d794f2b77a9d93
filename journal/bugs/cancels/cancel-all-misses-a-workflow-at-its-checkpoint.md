# A bulk cancel missed a workflow at its checkpoint

**Found by:** a model acting as a tester.

**How it showed:** A workflow made a checkpoint after a bulk cancel's date, and a trim passed. The call succeeded without it.

**Cause:** Once the start's note was trimmed, the checkpoint counted as the start, so the workflow seemed younger than the call. A table that a census had made had the same flaw.

**Fix:** Such a number is now only an upper bound. The workflow stays a candidate, and its input decides. If that was trimmed before the date, the workflow is older than the call. If the trim has passed the date, nothing shows its age, so the call goes on with the others and then fails with `trimmed`, naming it. A new call reaches it.

**Rejected:** The start's number in each checkpoint. It would spare that error, but the released SDKs' checkpoints would still need this rule.

**Test:** `Finding.ADatedSearchNeverSkipsOneWhoseStartIsTrimmed`.
