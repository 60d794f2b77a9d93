# Bugs

Each folder here is an area, with one file for each bug, which is named after its case. A note says how the bug showed, its cause, the fix, what that cost, and its test.

- [backups](backups): Backups and restores.
- [cancels](cancels): Cancels and undos.
- [clients](clients): The clients and the command line.
- [disks](disks): Disks and files.
- [dispatcher](dispatcher): The dispatcher.
- [erasures](erasures): Erasures.
- [lifetime](lifetime): Trims, holds and forgetting.
- [operations](operations): The operator's tasks.
- [ordering](ordering): Ordering and failover.
- [quotas](quotas): Quotas and floods.
- [records](records): Appends and reads.
- [security](security): Tokens, tenants and guards.
- [state](state): Keys, locks and queues.
- [upgrades](upgrades): Upgrades.
- [workflows](workflows): Workflows.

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
