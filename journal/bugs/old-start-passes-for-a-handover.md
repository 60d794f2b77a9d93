# A cancel doesn't stop the charge of a workflow that the previous release started (open)

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "A cancel stops waits, and steps that haven't begun", and unfinished workflows go on after the upgrade.

**Harm.** A step that no run has begun is called after the cancel was acknowledged. Here the customer is charged and the workflow *completes*. No run overlaps. It concerns every workflow that a4a6fed's command line or HTTP started, for its whole first round, whenever a step became due before the cancel and the next run comes within two timeouts of it.

**How often.** Every time. It passes if the new command line starts it (`--control`), or the old SDK serves it (`--old`).


**Previous release.** Right.

**Fix.** None has been tried yet, so there is no cost.

**Test.** The case of this name, which is expected to fail.
