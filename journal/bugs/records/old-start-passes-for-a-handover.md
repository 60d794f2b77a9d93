# A cancel doesn't stop the charge of a workflow that the previous release started

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** "A cancel stops waits, and steps that haven't begun", and unfinished workflows go on after the upgrade.

**Harm.** A step that no run has begun is called after the cancel was acknowledged. Here the customer is charged and the workflow *completes*. No run overlaps. It concerns every workflow that a4a6fed's command line or HTTP started, for its whole first round, whenever a step became due before the cancel and the next run comes within two timeouts of it.

**How often.** Every time. It passes if the new command line starts it (`--control`), or the old SDK serves it (`--old`).

**Cause.** `Twins` took a start without a `nonce` for a hand-over, beside which the caller's own run may be going on. The previous release's command line and HTTP write no nonce.

**Previous release.** Right.

**Fix.** A start is a hand-over unless it directly follows `input` with the same time, as one batch does. That is the rule by which a served name was checked already, and it holds for every release's starts.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix. It needs the previous release's program.
