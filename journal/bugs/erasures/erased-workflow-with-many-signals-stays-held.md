# An erased workflow with many signals stays held

**Found by.** The model that fixed [erased-workflow-stays-held](erased-workflow-stays-held.md), as the limit of its own fix.

**How it shows.** While no engine has a function, a workflow with a checkpoint gets 100 signals, is trimmed and is erased. Its tombstones stay held, and with them its tag. With 10 signals it is released.

**Cause.** Erasing takes the request IDs, so the census can only ask whether a guessed ID existed. It guessed a suspension after each of the last 64 records.

**Fix.** The search has no bound. The bound was there so that a large erased tag that is no workflow wouldn't hold up the census, so searches now run one at a time, beside it and the next census.
A partition saves its table only after them, so a takeover meanwhile searches again.

**Tried in vain.** On paper, searching from the oldest record as well, which only moves the gap.

**Cost.** Three reads for each record of an erased and held tag that is no workflow, in each census (reasoned). Meanwhile the partitions' notes stay held, and other erased workflows wait for their release.
A workflow that [hasn't waited in its kept rounds](erased-workflow-that-never-waited-stays-held.md) still leaves no evidence.

**Test.** The case of this name, and `Undispatched.AnErasedWorkflowIsReleasedThoughATrimHasTakenItsStartAndAnotherTagIsNot`, which now has 100 signals.
