# Bugs

Each file in this folder is one bug that a test or a reading found: how it showed, its cause, the fix, what that cost, and its test. These entries sum them up:

- [releasing-held-records](../releasing-held-records.md): Faults where a release meets a late attempt, forgetting or a full disk.
- [pairs-of-features](../pairs-of-features.md): Trims, holds, erasures, backups and late calls, each read against the others.
- [bugs-found-by-simulation](../bugs-found-by-simulation.md): What the simulator found, and what it missed.
- [bugs-found-by-fault-runs](../bugs-found-by-fault-runs.md): What faults on real processes found.
- [bugs-found-by-operating](../bugs-found-by-operating.md): What doing an operator's tasks found.
- [bugs-found-by-reading](../bugs-found-by-reading.md): What reading the code found.
- [bugs-found-by-fuzzing](../bugs-found-by-fuzzing.md): The fuzzers' runs, and whether they see planted bugs.
- [why-the-checkers-passed](../why-the-checkers-passed.md): Which missing call or excuse hid each wrong answer.
- [elsewhere](../elsewhere.md): Where else each reported bug's mistake was looked for.
