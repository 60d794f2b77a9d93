# Producers that had ended kept their tenant out

**Found by:** A model acting as a tester.

**How it showed:** 718 functions each put a job with a token of their own, and closed their clients. The tenant's next connection was refused.

**Cause:** Each token's gauge kept a session open for as long as the queue had jobs.

**Fix:** A queue has [one gauge, under the engine's own session](../state/refused-call-removes-anothers-queue-metric.md).

**Test:** `tests/objects/test_queue_metrics.py`.
