# A restart forgot an operator's closing that followed the workflow's own

**Found by:** A model that read [the fix for workflows that drain](restart-of-a-workflow-that-drains-takes-no-signal.md). A test then showed it.

**How it showed:** A workflow closed its signals in a handler, and then an operator closed them too. Its restart's copy accepted signals.

**Cause:** The workflow's note had the ID, so the operator's call left no record. A copy leaves out the workflow's own closing if that follows the cut.

**Fix:** The engine then appends `workflow/reclosed`, and a copy keeps both notes.

**Cost:** One record, which wakes the workflow once.

**Test:** `test_copies_stay_closed_if_an_operator_has_closed_after_the_workflow`.
