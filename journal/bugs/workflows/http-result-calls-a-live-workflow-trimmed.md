# Over HTTP, a live workflow's result was `trimmed`

**Found by:** a model acting as a tester.

**How it showed:** Once a trim had taken the first round of a waiting workflow, `GET workflows/result` answered 410.

**Cause:** It read the ID `result` from the beginning of the log.

**Fix:** After that error it looks whether the workflow is alive, and then waits from its last record on.

**Test:** `test_a_result_is_awaited_though_the_first_round_is_trimmed` in tests/dispatcher/test_finding.py.
