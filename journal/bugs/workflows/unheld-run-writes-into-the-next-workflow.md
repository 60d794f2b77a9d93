# A run of an unheld workflow wrote into the next workflow of its ID

**Found by:** A model reading the SDKs' workflow code.

**How it showed:** With `hold=False`, a step's append lost its condition to a signal, and went again without one. While it was delayed, the tag was trimmed, forgotten and started again. The shipment to Lima got the label for Oslo.

**Cause:** Such an append is dated, and a shard refuses it if a trim has since taken its ID or a hold of its tag. Here there was neither.

**Fix:** An unheld workflow's own records always have a condition. Its input says `"hold": false`, so that every run knows. That starved runs, and [a rule in the shards](unheld-run-starves-beside-signals.md) now does most of the work.

**Cost:** Signals that come faster than a round trip keep such a workflow from recording, as they already kept it from a checkpoint. Reasoned. A late signal that it sends to another workflow can have no condition on the sender, and may still show in the next one's history.

**Test:** The case of this name, and `test_it_writes_nothing_into_the_next_workflow_if_its_own_is_unheld` in `tests/sdk/test_workflow_old_runs.py`.
