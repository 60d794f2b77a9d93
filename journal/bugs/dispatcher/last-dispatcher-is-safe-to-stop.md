# The domain of the last dispatcher was safe to stop

**Found by:** a model testing the operator's tools.

**How it showed:** Once a function's machine ran an engine of its own, `status` called every domain safe. Without the file's only engine, no workflow was called.

**Cause:** Any engine counted as one that is left, but only the file's engines dispatch.

**Fix:** If the file has engines, only those count.

**Cost:** None.

**Test:** `SafeToStop.IsNoDomainWithTheLastEngineOfTheFile` in tests/sequencer/files_and_status_test.cc.
