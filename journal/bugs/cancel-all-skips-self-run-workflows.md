# Open: cancel all skips self run workflows

**Found by:** a model acting as a tester. This is its report.

managing-workflows.md: "By default a list has all unfinished workflows that the token may read."
`metalog workflows list` has a workflow that its own process runs. `list --long`, `workflow.list` and `cancel_all` leave it out in silence, so it goes on after a bulk cancel.
Cause: `Catalog` (catalog.cc) knows only workflows with a start note. The fix of `list-leaves-out-self-run-workflows` is only in listing.cc.
Suggested fix: let `run` append a note that puts the workflow into the table without calls. Or document the exception.

**State:** No fix has been built yet. [Another entry](../open-dispatcher-bugs.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
