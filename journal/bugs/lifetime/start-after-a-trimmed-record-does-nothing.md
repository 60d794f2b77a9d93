# A first start was told that it was a repeat

**Found by:** A model acting as tester.

**How it showed:** An order named its shipment as a further tag, and a trim passed. The shipment's first `start` returned false, and it never ran.

**Cause:** A tag that has lost records takes no start, since one of them may have been an input. That "unknown" was reported as "it had begun".

**Fix:** The start fails with `trimmed`, unless a checkpoint or a result shows that it had begun. `context.start` [only logs that](second-start-after-the-retention-fails-the-order.md). A token that may not read learns it from the shard, whose refusal names the lost record unless a hold keeps later ones. Failing at every such refusal would have broken the repeated starts of a workflow with checkpoints (reasoned).

**Cost:** A true repeat of a start fails too, once the ended workflow is trimmed. [Some clusters can tell the two apart](../workflows/inner-start-of-a-trimmed-tag-does-nothing.md), and do so only for `context.start`. A schedule still passes over such a time.

**Test:** The case of this name, `tests/sdk/test_workflow_ends.py`, `tests/sdk/cases/workflow_starts.json`, and `Requests.AStartSaysThatItIsUnknownWhetherATrimmedTagHasRun`.
