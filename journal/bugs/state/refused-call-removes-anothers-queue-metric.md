# A refused call removed another tenant's queue metric

**Found by:** A model acting as a tester.

**How it showed:** A token kept asking for the size of a queue that it couldn't read. That queue's metric was missing in 19 of 20 scrapes.

**Cause:** Each token had its own gauge of a queue, which began before any right was checked, and erased the shared entry at its end.

**Fix:** `QueueGauges` has one gauge for each queue, under the engine's own session. Only a call that has succeeded starts one. A call for the size first shows its right with one read.

**Test:** `tests/objects/test_queue_metrics.py`.
