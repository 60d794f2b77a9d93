# A dropped branch's repeated name keeps a finished workflow from ending (open)

**Found by:** A model that tried to break [the hold on a result's turn](result-overtakes-a-marked-refund.md), which brought it. The release before is right (run).

**Promise:** A workflow that the release before could finish still finishes.

**How it shows:** Two branches race, and each has a step of the same name in its `finally` block. The workflow cancels the loser and returns. Every run now fails with "uses the name twice".

**Cause:** The loser's block used to run after the run had ended, where its step was refused in silence. It now runs before, and `AsyncRun.ask` ends the run with the error, though it has a result.

**Fix:** None. Give each branch's step a name of its own.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
