# Idle queues used up a tenant's rate

**Found by:** A model acting as a tester.

**How it showed:** A tenant with 300 queues and no client was charged its whole rate of 100 calls a second.

**Cause:** The gauges polled under the tenant's token.

**Fix:** A queue has [one gauge, under the engine's own session](../state/refused-call-removes-anothers-queue-metric.md).

**Test:** `tests/objects/test_queue_metrics.py` shows that no gauge keeps a token's session.
