# The only start of a workflow was told that it was started before

**Found by:** A model testing the SDKs on real processes.

**How it showed:** The answer to `metalog workflows start` was lost, and the command retried by itself. It then said that the workflow had been started before. HTTP shares the code.

**Cause:** Its `workflow/start` was `{}`, so a duplicate might have been another's start with the same input.

**Fix:** The start has a nonce, as the SDKs' has. A duplicate is then the call's own.

**Cost:** About 40 bytes for each start. Reasoned.

**Test:** The case of this name, and `Requests.AStartTellsItsOwnRepeatFromAnothersStart`.
