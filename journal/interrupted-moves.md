# Interrupted moves in the simulator

## The problem
Testers stopped clusters by [killing them amid a rebuild](bugs/disks/kill-during-a-rebuild-stops-the-cluster-for-good.md), by [restarting them amid a move](bugs/operations/restart-during-a-move-stops-the-other-shards.md), and by [adding racks](bugs/operations/new-domain-stops-appends-until-copied.md).
Random runs had found none of these. Their copies take milliseconds, few of their faults strike all nodes at once, and they demanded progress mostly after all had healed.

## The design
Every eleventh seed now has a phase, in `sim/random_run/interrupted_moves.cc`, that keeps f+1 sound copies of each ordered entry on nodes that are up. It loses, wipes, drains or adds nodes. Then it ends all storage nodes after a drawn number of changes to their disks,
or leaves them a drawn number of bytes, and may do so again during their boots. Every shard must then take an append, while the lost nodes stay away. In three runs of ten the copies never end, which stands for a long log.
The phase makes that premise true by construction. No watcher computes it during the other faults, and a run with damage left on a disk skips the phase.

## What it finds
Each fix was taken out, as in `tests/sim/mutations/mutations.toml`, and the multiples of 11 were run at 2d2772ae (simulated). The seeds that are named pass with the fix.

| mutation | first failing seed |
| --- | --- |
| `an-old-give-up-cuts-a-new-hold` | 33, by the history's checker |
| `a-newcomer-owes-the-whole-log-at-a-boot` | 55 |
| `newcomers-switch-the-rule-on-domains-on` | 1375 |
| `an-unfit-shard-silences-its-loop` | none of 800 at first |

The last needs loops that each withhold what another waits for, and faults that are timed by the clock seldom meet three loops at one step. So half of the phases now begin with a rebuild in which each loop ends the same number of changes after its own copy began.
The lost node stays away. Nine of CI's 145 multiples of 11 then fail under that mutation, the first being 88, and none without it (simulated, on 3df49358). With the lost node back at once, none failed. That step changed the phase's draws, so the table's seeds hold only for their commit.

## The sweep
39,250 fresh seeds from 120000000 on ran at 2d2772ae, e70bb45a and shortly after, the last fifth of them with those dropped weights. A tenth were `beyond-f` and a tenth `garbled`. One failed, and showed [a missing sync](bugs/disks/power-loss-takes-a-half-mended-segment.md).
Another 4,000 from 110000000 on, each with an early form of the phase, all passed. The aim of 100,000 wasn't reached, and no sweep has run since that fix.

## A move that ends beside unnoticed damage
Seed 1395 failed at e70bb45a. A shard had four replicas at the end of a rebuild. The simulator destroyed the same entries on three, and the leader removed the fourth before they had noticed. So the last copy went.
That is beyond f, but other ways of giving up a copy guarded against it, and [now a removal does too](bugs/operations/move-removes-the-last-sound-copy.md).

## The rules in detail, as of 0.6.0

Then the faults end. In some runs all replicas now lose segments for good, or mislay other files, or a full one refills. The cluster must recover, and the whole log is read back.

Every eleventh seed also interrupts moves. It loses, wipes, drains or adds storage nodes, and then kills all of them, or fills their disks, at a drawn step of the copy or of a boot.
Each ordered entry keeps f+1 sound copies on nodes that are up. So every shard must take appends again, even while the lost nodes stay away and the copies never end.
