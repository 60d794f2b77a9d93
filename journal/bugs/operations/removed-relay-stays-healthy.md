# A removed relay stayed healthy

**Found by:** a model testing the operator's tools.

**How it showed:** It went on answering `/healthz` with 200.

**Cause:** It looked only at its feed.

**Fix:** It reports a problem while the metalog doesn't name it.

**Cost:** None.

**Test:** `OneRelay.FailsItsHealthCheckOnceItIsRemoved` in tests/sim/stories/progress_test.cc.
