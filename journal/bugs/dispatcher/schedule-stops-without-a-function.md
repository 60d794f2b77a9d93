# A schedule stopped without a function

**Found by:** a model acting as a tester.

**How it showed:** While the only function was removed, a schedule started nothing, and with `catch_up` lost those times.

**Cause:** The scheduler is part of the dispatcher, which ran only while there was a function.

**Fix:** It also runs while a schedule exists. An engine without functions finds out by a walk through the held tags: at its start, [unless nothing suggests a schedule](../../the-drill.md#walks-through-the-held-tags), and after each change of a schedule, which appends an empty record to `$workflows/scheduling`. Release 0.4.0 never reads that tag, so it has no gate.

**Rejected:** Walking at intervals. That needs no record, but would load the storage of every cluster that uses no workflows.

**Cost:** One more append for each change of a schedule, and two more reads a second for an engine without functions.

**Test:** The case of this name in tests/cases.
