# A plain record with an unlucky ID halted a workflow

**Found by:** A model that followed the manual as a user.

**How it showed:** A scanner appended a record with the ID `checkpoint`, `refused/1` or `deadline/1` to a shipment's tag. Every later run failed.

**Cause:** The SDKs took a record for their own by its ID alone, and no page for users reserved those IDs.

**Fix:** A checkpoint, timer, refusal or move that lacks its fields is passed over. If it has the ID that the round's checkpoint needs, that one gets a leading
zero. A run whose own record's ID is taken in another way says so. The manual names the IDs.

**Cost:** Timers and checkpoints are parsed once more. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_plain_records_with_the_sdks_ids_are_passed_over`, in all three SDKs.
