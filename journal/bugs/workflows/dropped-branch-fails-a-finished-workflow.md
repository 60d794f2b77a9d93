# A dropped branch's repeated name keeps a finished workflow from ending

**Found by:** A model that tried to break [the hold on a result's turn](../cancels/result-overtakes-a-marked-refund.md), which brought it. The release before is right (run).

**Promise:** A workflow that the release before could finish still finishes.

**How it shows:** Two branches race, and each has a step of the same name in its `finally` block. The workflow cancels the loser and returns. Every run now fails with "uses the name twice".

**Cause:** The loser's block used to run after the run had ended, where its step was refused in silence. It now runs before, and `AsyncRun.ask` ends the run with the error, though it has a result.

**Fix:** In the result's turn, such an operation is refused as it was before: its branch gets `CancelledError`. The run goes on with the other branches' compensations.

**Tried in vain:** On paper, refusing in silence for as long as the result is held. A loop of refunds under one name would then lose all but the first, where it now fails until the code is mended.

**Cost:** The refused step is lost in silence, as in the release before. A name that is repeated in a later turn still fails the run.

**Test:** The case of this name, and `test_a_dropped_branchs_repeated_name_stops_only_that_branch`. Both fail without the fix.
