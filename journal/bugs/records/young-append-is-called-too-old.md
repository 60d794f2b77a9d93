# An append that was 0.2 s old was called too old

**Found by.** a model trying to break the fixes for late calls.

**How it showed.** A held tag was released by an append, and a trim passed that record. An append with an unused ID, dated just before, got `trimmed`. Over HTTP that took no fault. An SDK that had lost one attempt ended with an unknown outcome and no record.

**Cause.** A pass that copies held records forward dropped a tag's IDs as soon as any trim had passed its releasing record. So the shard could never be sure that it still had them, and refused every ID that it didn't find. The same gap [made a second record](young-repeat-makes-a-second-record.md).

**Fix.** A releasing record that is trimmed now counts as a release without a record does: its tag's IDs stay in the held file until the trim's grace is over. An ID that isn't found is then new. A record that releases a tag which isn't held takes no ID at all.

The blanket refusal had a second use, which two stories showed at once: it kept a late signal, cancellation or start out of the next workflow of that ID. That is now a rule of its own, for a tag whose `result` was released, trimmed and forgotten after the call's date.

**Cost.** A tag that is released while a pass is due may get a chunk for each ID, which the next pass drops. An append that overlaps a forgetting looks up one more ID. Both are reasoned.

**Test.** `Dates.ANewIdIsTakenThoughItsTagWasReleasedAndTrimmedMeanwhile` and `ReleasedIds.ARecordThatReleasesAnUnheldTagTakesNoId`, among the simulator's stories.
