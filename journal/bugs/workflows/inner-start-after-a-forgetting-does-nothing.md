# After a forgetting, a first start of a trimmed tag returns false

**Found by:** A model, as what [the fix for other clusters](inner-start-of-a-trimmed-tag-does-nothing.md) left.

**How it showed:** `context.start` returned false for a trimmed tag that had never run, in a cluster that had once forgotten tags. One that was upgraded from 0.4.0 does the same.

**Why it stayed open in 0.5.0:** A workflow ends, and a later record names its tag. A forgetting between the two then leaves the same state as if the workflow had never run, and so did any trim of 0.4.0. An error for that state [fails the orders of returning customers](../lifetime/second-start-after-the-retention-fails-the-order.md). For what 0.4.0 has trimmed, no fix exists.

**Tried:** A forgetting spared an input's marker for as long as its tag lived. A result got such a posting too, no part of the index was dropped whole, and a merge kept a forgotten marker if the filter of any part that reached past the forgetting had its twin. The case passed, and so did the index's tests. It was taken out for two reasons.

- It gave a wrong answer. A held tag's marker moves from the index into the held file, which merges don't see. So a workflow that had ended, and whose tag only a hold kept through the forgetting, was said never to have run. That fails the order of a returning customer, where today's bug only skips a start and logs a warning.
- Under steady forgetting of workflows, the simulated index kept 454,000 postings against 184,000, since twins kept each other. If the forgetting followed the trim at once, merges wrote 2.2 times as much.

An exact rule needs a lookup of the tag and of its hold for each marker that is forgotten, on every replica. It would still leave all upgraded clusters as they are.

**Fix:** The shard says when it [can't tell](../../chosen-ids.md#whether-a-trimmed-tag-was-a-workflows), and the call then raises `StartInDoubt`. That isn't terminal, so the workflow shows the error and waits for code that catches it, or for a cancel. The outcome is recorded, so every run sees it, and older histories replay their false.

| other way | why not |
| --- | --- |
| Return `None` | It was built first. Code that ignores the answer, or tests it for truth, still loses a workflow in silence. |
| A `TerminalError` | It refunds the order of every returning customer, and no deploy takes that back. |
| An option that says what to do | Catching the error does the same, and can also start another ID. |

**Cost:** In a cluster that is older than 0.5.0, or that forgot tags under 0.5.0, a repeated start of an ID that ended before the upgrade now waits for such code too. A released SDK still returns false.

**Test:** The case of this name, which now also fails for a silent `None`, and `test_a_start_in_doubt_holds_its_workflow_until_its_code_decides`. `InnerStarts.ATagThatHasRunIsNotCalledNewThoughOnlyAHoldKeptItThroughAForgetting` shows what the attempt broke.
