# A dropped branch's worker never got its refund

**Found by:** A model acting as tester.

**How it showed:** A `finally` block handed the refund to its own worker through a queue. No release had this.

**Cause:** Tasks under a put-off cancel were held at queues.

**Fix:** [They no longer are](../../held-tasks.md).

**Test:** The case of this name.
