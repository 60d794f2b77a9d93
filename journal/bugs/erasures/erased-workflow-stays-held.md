# An erased workflow stayed held

**Found by:** a model testing shipments under faults.

**How it showed:** While no engine had a function, a workflow with a checkpoint was trimmed and erased. Once the function was back, its tag stayed
held for good.

**Cause:** The census knew an erased workflow only by its erased start, which the trim had taken.

**Fix:** A read by request ID still finds an erased record, and a suspension's ID has the number of the record before it. So the census tries that ID
for each of the tag's last 64 records. A forced cancel takes the same evidence.

**Cost:** Up to about 200 reads for each held tag that is erased, in a census only. A workflow that has no suspension among its last 64 kept records
was still missed in this situation: see [that bug](erased-workflow-with-many-signals-stays-held.md).

**Test:** `Undispatched.AnErasedWorkflowIsReleasedThoughATrimHasTakenItsStartAndAnotherTagIsNot` in tests/dispatcher/oversights_test.cc.
