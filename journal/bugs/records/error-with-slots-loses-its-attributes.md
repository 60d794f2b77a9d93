# An error with slots lost its attributes

**Found by:** A model testing workflows on real processes.

**How it showed:** A handler read an attribute of a dataclass with `slots=True`, and failed with `AttributeError` at every run.

**Cause:** Only `vars(error)` was recorded and restored.

**Fix:** Slots are too.

**Cost:** None. An older record still lacks them. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_an_error_keeps_its_slots`.
