# A briefly delayed append failed as trimmed on a full disk

**Found by.** a model that tried suspected wrong answers on real processes.

**How it showed.** A first append waited 2 s in a paused engine while the disks filled and were trimmed. It failed as `trimmed`, though it had never landed and the manual allows that only after 15 s.

**Cause.** A full log ended the trim's grace at once. That grace gated two things: copying held records out of the log, and dropping the trimmed IDs from the index.

**Fix.** A full log hurries only the first. The index keeps the IDs for the whole grace. A replica that was rebuilt after the trim never had them, and one that is short of room may drop those of released tags early. That was [a bug of its own](../disks/rebuilt-replica-calls-a-young-append-too-old.md).

**Cost.** Reasoned: on a full disk the index shrinks up to 15 s later.

**Test.** `FullLog.IsFreedAtOnceAndStillTakesABrieflyDelayedAppend`.
