# One owner for a backup's place

In release 0.6.0, testers found six ways in which `promote` said that nothing was lost and lost records, or in which two sites acknowledged appends. Each came from a guess about who the backup belongs to. A restored cluster took the place, a cluster that was behind its backup began anew, and the standby followed whatever was newest.
[The protocol](../docs/protocol/backup.md#the-places-owner) has the one rule that replaced those guesses.

## Options
| option | verdict |
| --- | --- |
| A patch for each case, such as "a restored cluster waits until the old life has been quiet". | Each needs a clock or leaves a neighbouring case open. |
| A lease in the bucket. | It would stop an old site that is cut off too, but every append would then depend on the bucket. |
| A separate row of claims beside the rows of handovers. | A decision and a restore's claim wouldn't compete for one key, so both could win. |
| One row for ever. | Nodes and standbys of 0.6.0 read the row of their last restore, and would miss a promotion during an upgrade. |
| **Claims in the handovers' rows, with a link wherever the restore changes.** | Chosen. 0.6.0 reads a claim as a cancel, so no format changes and no cluster version is needed. |

## Where the code differs from the first model
- **A claim keeps an asking up.** In the model a restart cancelled a handover. That is safe, but an old site that restarted between the asking and the decision would have made `promote --force` fail.
- **A link has a number.** A take-over can lead back to a row that the chain has left. "Follow a row's newest step" then has a moment with a cycle and no head.
- **A claim names an entry, and not only an incarnation.** The random runs found this, at about one seed in fifteen. A take-over by the running original names an incarnation from which the clone has begun. My first guess was that the clone claimed again, which it could. But the failing seeds had a second cause: the clone's points knew the owner's incarnation, so they passed for the owner's history. The model had missed both, since it excused such a clone.
- **A take-over ends the loser's objections.** In the model, the clone objected again after the original's next restart.
- **A damaged newest step is now the common damage,** since a claim is nearly always the newest. It is harmless if the metalog has seen its number.
- **`promote --force --take-over`.** Without it, a dispute followed by a disaster left a standby useless.
- **A ticket's sequencer is named by the decision's site,** and not by the restore's drawn bits. The bits of a decision of 0.6.0 are random, so a new host couldn't have told whether to demand a ticket.

## A site that was replaced
At first a site that had lost the place went on serving, so [a promotion that was given up served beside the real site](bugs/backups/finished-host-of-an-abandoned-promotion-serves.md).

| option | verdict |
| --- | --- |
| Stop only a promoted site that has ordered nothing yet. | It misses one that served for a minute, and an original that comes back after a restore on other hosts. |
| Stop for good, as at a decision. | One mistaken `--take-over` would end the real cluster. |
| Stop whenever another restore has the place. | A clone's restore can claim unasked, and would stop the original. |
| **Stop as for an asking, if an operator has given the place to another restore.** | Chosen. It needs no format, and the claim that brings the place back ends it. |

My first rule asked only whether the site knew the named incarnation. A story showed that a drill knows its original's, and so served on when the place went back.
A clone of the same restore isn't stopped. Telling it from the original takes an entry's index, and a copier that lags would then stop its own site. The model leaves the rule out, since it only takes behaviour away.

## Where it meets other features
| feature | what happens |
| --- | --- |
| trims, holds, quotas | They are in the snapshots, as before. No trim is ordered before the first look. |
| erasures | A page counts for `erase --wait` only if its writer is still the owner afterwards. A restore still applies the erasures of every life. |
| expiry | Only the owner deletes, so the point that a claim names stays until the new owner has a whole one. |
| restores | The command checks its claim before it prints `--join`, and claims once the data is in place. An interrupted one can claim by its `replaced-N` folders. |
| upgrades | A place with no claim belongs to whoever continues its newest life. The case `old-backup-and-standby-are-upgraded` passed with both sites upgraded, with either alone, and with a decision of 0.6.0. |
| late attempts | A step that lands late finds its key taken, or names an incarnation that its site continues. |
| slow disks and buckets | A copier rests while it claims, and keeps what it has read. The first look begins at the metalog's step, so it is two requests however many restarts there have been. If the row lacks that step, it reads the whole row. A copier that joins a life, and each command, read the whole row once. |
| 600 engines | They take no part. Each copier sends the leader one more message a second. |

## Checks
`models/owners.pml` holds for any three events in 8.4 million states, and for two in 240,000, which is what `make test` searches. It fails without each of ten rules.
`RandomBackups.PromoteOneStandbyAmongDrillsAndClones` runs an original, two further drills or clones and up to two standbys on one bucket that fails. Sites lose their power and come back, and handovers are asked for and cancelled. It demands that the promoted log is the original's, that a final point has every acknowledged record, that no old site acknowledges anything afterwards, and that exactly one standby starts. 600 seeds passed (simulated).
The original is up for five seconds before each promotion, since no rule can help until it has read a clone's claim. Restores in place are only in the stories and the model.
