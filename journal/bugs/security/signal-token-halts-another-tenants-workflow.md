# A signal could take the ID of another workflow's, and halt that one

**Found by:** A model testing tokens and tenants.

**How it showed:** A token that may only signal `ship/` sent a signal under the ID that `billing/1` would use later. `billing/1` then failed for ever with
"trimmed or erased", and its signal never arrived.

**Cause:** The ID of a workflow's signal is a public hash. The sender took `id_reused` for a twin's record, and didn't find one in its own history.

**Fix:** The sender then records `moved/KEY` with a random ID, which all its runs use. A refused batch is first sent again one by one, so only the signal whose
ID is taken moves. Halted workflows go on.

**Cost:** Such a history has format 4, which earlier SDKs refuse. They were halted at it anyway. Reasoned.

**Tried in vain:** On paper: other IDs for all signals. An old and a new run that overlap would each send one, and old receivers take only IDs under `signal/`.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_signal_arrives_though_another_has_taken_its_id`, in all three SDKs.
