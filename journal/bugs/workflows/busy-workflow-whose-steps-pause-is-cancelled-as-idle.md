# A busy workflow whose steps pause was cancelled as idle

**Found by:** A model that tested [the change that caused it](backoff-hides-a-stuck-workflow-from-idle-for.md), with the case `busy-workflow-whose-steps-pause-is-cancelled-as-idle`. No release had the bug.

**How it showed:** A shipment finished a step every ten minutes, and each step polled once with `RetryAfter`. After three hours, `cancel_all(idle_for=2h)` cancelled it.

**Cause:** A row went only by notes, and a workflow's steps showed through the suspensions that followed them. Once a suspension with a step's failure no longer counted, nor did the work before it.

**Fix:** A step's outcome, a child's start and a timer's start are activity themselves. The tables need no change, since they may give too many candidates.

**Cost:** None is known. A running or retrying workflow is now idle since its last step, where it was idle since its last note.

**Test:** `Finding.AWorkflowThatGetsOnBetweenPausesIsNotIdle`.
