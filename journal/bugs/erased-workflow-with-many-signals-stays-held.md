# An erased workflow with many signals stays held (open)

**Found by.** The model that fixed [erased-workflow-stays-held](erased-workflow-stays-held.md), as the limit of its own fix.

**How it shows.** While no engine has a function, a workflow with a checkpoint gets 100 signals, is trimmed and is erased. Its tombstones stay held, and with them its tag. With 10 signals it is released.

**Cause.** Erasing takes the request IDs, so the census can only ask whether a guessed ID existed. It guesses a suspension after each of the last 64 records.

**Not fixed.** Without the bound, each erased and held tag that is no workflow would cost three reads for each of its records, and a few large ones would hold up the census that finds live workflows.
Searching from the oldest record as well only moves the gap. A cure needs evidence that outlasts an erasure, which is a change of the stored format. No data is lost or shown, and `metalog release` ends it.

**Cost.** None, since no code was changed for it.

**Test.** The case of this name, which is expected to fail.
