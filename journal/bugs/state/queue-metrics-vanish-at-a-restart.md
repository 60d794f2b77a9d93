# A queue's metrics vanished at a restart

**Found by:** A model acting as a tester.

**How it showed:** With 20 jobs and no consumer, no engine showed the depth after a restart, so an alert would have cleared itself.

**Cause:** An engine measured only the queues that it had served since its start.

**Fix:** The configuration's first three engines go through the held tags at their start and every ten minutes, and measure up to 1,000 further queues that have jobs.

**Cost:** Three walks of the held tags every ten minutes, a page at a time. Unpaced, they [kept a loaded cluster from making up for a restart](../../the-drill.md#walks-through-the-held-tags).

**Test:** `tests/objects/test_queue_metrics.py`.
