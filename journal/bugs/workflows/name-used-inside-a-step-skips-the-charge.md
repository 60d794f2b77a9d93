# A name that was used inside a step and again outside skipped the charge

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** A step bought a label with an inner step `pay`, and a later step `pay` was to charge the customer. The first run failed. The retry delivered
the shipment uncharged, with the carrier's receipt.

**Cause:** A name counted as used only if this run had begun it. A replay skips a recorded step's function, so its inner names were free, and the next operation
took the record.

**Fix:** An inner record says which step it is `within`, and any other operation of that name stops the run with the usual error. An older record has only
`in_step`. It stops the run too, unless the history shows that a run has already gone on from there.

**Cost:** One field. Such workflows now stop until a name is changed. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_name_that_a_step_has_used_inside_is_not_free`.
