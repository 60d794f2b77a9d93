# Upgrade ignores a give up below its hold

**Found by:** a model acting as a tester. This is its report.

Under 0.4.0: append, append a snapshot with `hold`, `release(before=snapshot)`. 0.4.0 files that give-up in its index at a point at or below the hold's record. The new `on_give_up` skips it (`point <= began_by`, or no hold yet), so once the index was saved, the upgrade drops the release, and no trim takes the records. A refilled replica indexes the log anew and does apply it. So in a **finalized** cluster two replicas give the records and the third gives `trimmed`. Step 5's `--workflows` run shows the same pattern by itself: "an answer names record 173, which was trimmed before the call began" (hold 328, `before=199`). Suggested fix: keep the old rule for postings that 0.4.0 filed, which needs a key of its own for the new ones.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](../lifetime/old-give-up-cuts-a-new-hold.md). The case of this name passes.
