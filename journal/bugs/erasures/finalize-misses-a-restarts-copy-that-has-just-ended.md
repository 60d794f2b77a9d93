# Finalizing missed a restart's copy that had just ended

**Found by.** A model acting as a tester.

**How it showed.** A copy that 0.5.0 had made outlived the retention, and ended before the finalizing. The original's erasure succeeded, and the copy still gave the input.

**Cause.** The search looked at untrimmed starts and at held tags. This copy's start note was trimmed, and its result had released it.

**Fix.** It also looks into each workflow that has a result among the notes and no start. It reads the new notes again after the held tags, for copies that end meanwhile. It runs at the finalizing of later versions too.

**Cost.** One read for each such workflow, and the IDs of the unfinished ones in the command's memory.

**Test.** `ErasedRestarts.WithNoListAreListedIfTheyEndedAfterTheirStartsWereTrimmed`.
