# An SDK's start or cancel never ended on a busy tag that had lost records

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** A held queue had given up its first records. `workflow.cancel` and `workflow.start` of it returned only when its writer stopped, after 12 s. A handler's search for a history is the same code.

**Cause.** That of [the census](../workflows/busy-held-tag-keeps-all-workflows-from-running.md), whose fix had left the SDKs out. They searched again until the tag stood still, in case a new checkpoint had outrun them.

**Fix.** They search again only if a checkpoint has come meanwhile.

**Cost.** One more read, of the new records, after a second search has failed (reasoned).

**Test.** `test_a_queue_that_has_lost_records_is_no_workflow` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix.
