# Lists miss a self-run workflow of an earlier SDK

**Found by:** A model. It is open.

**How it showed:** A program on the SDK of 0.4.0 ran a workflow itself. `workflow.list` and `cancel_all` left it out. They had it if it began just after the cluster had started.

**Why it is open:** That SDK appends [no note for the tables](cancel-all-skips-self-run-workflows.md).

**Test:** The case of this name, which is expected to fail.
