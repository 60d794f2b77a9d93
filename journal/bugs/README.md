# Bugs

Each file in this folder has the bugs of one area, under the names of their cases. A note says how the bug showed, its cause, the fix, what that cost, and its test.

- [backups](backups.md): Backups and restores.
- [cancels](cancels.md): Cancels and undos.
- [clients](clients.md): The clients and the command line.
- [disks](disks.md): Disks and files.
- [dispatcher](dispatcher.md): The dispatcher.
- [erasures](erasures.md): Erasures.
- [lifetime](lifetime.md): Trims, holds and forgetting.
- [operations](operations.md): The operator's tasks.
- [ordering](ordering.md): Ordering and failover.
- [quotas](quotas.md): Quotas and floods.
- [records](records.md): Appends and reads.
- [security](security.md): Tokens, tenants and guards.
- [state](state.md): Keys, locks and queues.
- [upgrades](upgrades.md): Upgrades.
- [workflows](workflows.md): Workflows.

These entries sum them up:

- [releasing-held-records](../releasing-held-records.md): Faults where a release meets a late attempt, forgetting or a full disk.
- [pairs-of-features](../pairs-of-features.md): Trims, holds, erasures, backups and late calls, each read against the others.
- [bugs-found-by-simulation](../bugs-found-by-simulation.md): What the simulator found, and what it missed.
- [bugs-found-by-fault-runs](../bugs-found-by-fault-runs.md): What faults on real processes found.
- [bugs-found-by-operating](../bugs-found-by-operating.md): What doing an operator's tasks found.
- [bugs-found-by-reading](../bugs-found-by-reading.md): What reading the code found.
- [bugs-found-by-fuzzing](../bugs-found-by-fuzzing.md): The fuzzers' runs, and whether they see planted bugs.
- [why-the-checkers-passed](../why-the-checkers-passed.md): Which missing call or excuse hid each wrong answer.
- [elsewhere](../elsewhere.md): Where else each reported bug's mistake was looked for.
