# The restart of a workflow that drains its signals took no signal

**Found by:** A model acting as tester, in the fix of [closed signals that a restart opened](restart-opens-signals-that-were-closed-after-its-cut.md). No release had it.

**How it showed:** An order closed and drained its signals in its handler of errors. Its copy got past the failed step, refused the delivery's signal, and waited for it for good.

**Cause:** `workflow/closed` was copied from after the cut, even if it came from a call that the copy had yet to make, or would never make.

**Fix:** Such a note is left out if the workflow has a step of `close_signals`, unless it has `from_outside`, which the engine now writes. Marking the SDKs' notes instead would have missed those of 0.6.0.

**Cost:** If an operator has closed the signals through an engine of 0.6.0, after the cut, and the workflow has closed them too, the copy's are open until it closes them. That engine's note is the same as the workflow's own.

**Test:** The case of this name, and `Copies.TakeSignalsUntilTheyGetToTheWorkflowsOwnClosing`.
