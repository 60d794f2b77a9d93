# Lists and bulk cancels skipped self-run workflows

**Found by:** a model acting as a tester.

**How it showed:** `metalog workflows list` had a workflow that its own process ran. `list --long`, `workflow.list` and `cancel_all` left it out in silence, so it went on after a bulk cancel.

**Cause:** Those go by the tables, which had only workflows with a start note.

**Fix:** `run` appends the note `workflow/run` in one batch with the input. The tables keep such a workflow in a phase of its own, which is never called, and which the cluster never ends. A census and the walk of a cluster without functions find them too.
Their waits make no notes, so their idle time counts from their last record. Otherwise `cancel_all(idle_for=...)` would have hit busy ones.

**Rejected:** Walking the held tags for every list. That needs no SDK, but reads every key and lock under the prefix, and the console lists every few seconds.

**Cost:** One small record for each self-run workflow, in no further request, and its row in a table. The saved table has the new phase from cluster version 2 on. Before that, it leaves those rows out and says that it is incomplete, as tables of its first version did.

**Not covered:** A workflow that an earlier SDK has begun has no such note, and [is found among the held tags](../workflows/lists-miss-an-old-self-run-workflow.md).

**Test:** The `SelfRun` tests in tests/dispatcher/finding_test.cc, and the case of this name.
