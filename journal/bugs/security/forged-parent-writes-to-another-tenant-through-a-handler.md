# A handler wrote to whatever a workflow named as its parent

**Found by:** A model testing tokens and tenants.

**How it showed:** A token for `parcels/` started a workflow whose input named `billing/1` as its parent, with the note `step/charge`. The handler, which serves
both prefixes, wrote the tenant's value there. The bill ended with a forged receipt and never charged.

**Cause:** `parent.id` and `parent.note` came from a client's data, and were used as tag and request ID under the handler's wider rights.

**Fix:** The note must begin with `workflow/child/`, and the child's `workflow/start` must carry the parent's tag, for which the engine has checked the right. A
checkpoint releases that start, and can be forged like an input. So after one, the child looks for its start in the parent's history.

A handler needs only the right to append to parents. Without the right to read, it accepts only the note that a real child of this ID would write. What remains
there is a record that the parent never looks at.

**Cost:** A child that has made a checkpoint reads its parent's history once, at its end. Reasoned.

**Tried in vain:** On paper: checkpoints that carry the parent's tag. Each would stay in the parent's history, and a forger would write one of the older form,
which must still be accepted.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_forged_parent_gets_nothing`, in all three SDKs.
