# A backoff counted a step's polls

**Found by:** A model acting as a reader of other systems' bug reports.

**How it showed:** After 15 polls by `RetryAfter`, the first failure under `backoff=(1, 3600)` paused for 2,821 s.

**Cause:** It doubled for each of the step's pauses.

**Fix:** A pause that an error has named has `asked`, and isn't counted.

**Test:** The case of this name, and `tests/sdk/test_workflow_pauses.py`.
