# Open: one deploy runs all steps in single file

**Found by:** a model acting as a tester. This is its report.

docs/managing-workflows.md says that workflows are called one at a time after a step "that keeps crashing or blocking its process". Here no step does. Twelve workflows are in a step with `attempts=2`, and their process is killed once. On the healthy successor their steps of 1 s run strictly one after another, in 12.3 s against the control's 1.1 s (2 of 2 runs). Without `attempts`, two kills do the same (`--twice`, 1 of 1). At that rate, 1,000 steps of 10 s would take nearly three hours.

Cause: `Claims.are_suspect` (`_claims.py`) takes one or two open claims for guilt, and `Lane` (`src/server/workflows/lane.cc`) has one place for all of a function's suspects. Suggested fix: double the places after each call that ends well, and go back to one after a crash.

946cf7cd met this queue and went around it: `check_cancel` now opens all gates first, "since a suspect that waits at its gate would hold up the other suspects". In that test only engines die. An outside system that hangs for two timeouts should do the same (read).

**State:** No fix has been built yet. [Another entry](../open-dispatcher-bugs.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
