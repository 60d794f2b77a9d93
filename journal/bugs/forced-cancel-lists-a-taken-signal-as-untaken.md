# Open: forced cancel lists a taken signal as untaken

**Found by:** a model acting as a tester. This is its report.

Promise W5, docs/workflows.md: `show` counts and lists the signals that a workflow ended without taking. It is the only way to find money that was accepted and never handled.
A workflow had `tip` waiting, took `payment`, credited it, and then kept failing. After `cancel --force`, the SDK and HTTP both gave a count of 2 and the list `[payment]`: the credited signal is listed, and the unhandled one isn't. Refunding by that list pays the wrong one.
Cause: `Cancellation::record_result` (src/server/workflows/cancellation.cc) writes the last suspension's count with an empty list, and readers add every later signal. No page says so.
Suggested fix: the server can't know what a run took, so mark the record as inexact and have `show` say that. For a right list, let suspensions and failures carry the untaken IDs, or use the steps' `waits` counts, which say how many of each event were taken.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
