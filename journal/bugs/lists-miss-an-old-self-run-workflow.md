# Lists missed a self-run workflow of an earlier SDK

**Found by:** A model.

**How it showed:** A program on the SDK of 0.4.0 ran a workflow itself. `workflow.list` and `cancel_all` left it out. They had it if it began just after the cluster had started.

**Cause:** That SDK appends [no note for the tables](cancel-all-skips-self-run-workflows.md).

**Fix:** A list also walks the held tags under its prefix, and looks at those that no table has. One or two reads tell a key or a queue from a workflow, and the engine remembers that until the tag changes.

**Cost:** Each page of a list takes up to 64 pages of held tags, or two for each shard.

**What remains:** Storage keeps held tags by their hashes, so even a narrow prefix needs the whole walk. Past about 16,000 held tags it is left out, since every page of every list would pay for it. There only `metalog workflows list` has these workflows.

**Test:** `SelfRun.OfEarlierSdksAreListedWithoutTheirNote`, and the case of this name.
