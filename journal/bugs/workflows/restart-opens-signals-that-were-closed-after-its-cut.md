# A restart opened signals that were closed after its cut

**Found by:** A model acting as tester.

**How it showed:** A till's copy accepted a payment, and never took it.

**Cause:** The copy had all signals, but `workflow/closed` only from before the cut.

**Fix:** It is copied wherever it lies, unless only a workflow's end has written it, which `at_end` now says, or [the workflow's own code after the cut](restart-of-a-workflow-that-drains-takes-no-signal.md). The step of `close_signals` is no longer a reason to ask for force.

**Cost:** The end of a child under an SDK of 0.6.0 lacks the mark, so its copy refuses signals.

**Test:** The case of this name, and `Copies.KeepSignalsClosedThatWereClosedAfterTheCut`.
