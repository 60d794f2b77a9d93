# A cancel beside a marked child halts the workflow for good

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** Each pending operation raises `Cancelled` "at the same point in every run", a cancel "never stops a compensation", and unchanged code replays.

**Harm.** The workflow fails with `HistoryMismatch` for ever, and the refund after the child is never made. It takes no fault: a `child(..., cancellable=False)` that is running at the cancel, another branch that records something upon the cancel, and a step after the child.

**How often.** Every time, in asyncio and TypeScript. The control (a marked step) passes.

**Cause.** c319bda. A spared `ChildResult` has `cancellable = False` (`_replay.py:352-353`, `replay.ts:358-359`), so `_next_to_cancel` (`_replay.py:297-305`) doesn't wait for it, and the live run gives the cancel while the child runs. A replay finds the child's note in `_ended`, and gives it *before* the cancel, though it lies after it (`_next`, 213-236; `_is_after_cancel`, 314-318). The next step is then pending and holds the cancel back, so the other branch's recorded step is unreached. Outcomes of a spared child that lie past the cancel need one order in all runs.

**Previous release.** It has no `cancellable`, and didn't halt. New with c319bda.

**Fix.** An outcome that a cancel doesn't stop, and that lies past it, is given only after the cancel, if the cancel can be given. A run that hasn't read that outcome yet does the same, so all runs have one order. A wait whose outcome lies past the cancel counts as stopped, however far the run has read.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.
