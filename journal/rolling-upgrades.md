# Rolling upgrades

## The problem
Releases 0.2.0, 0.3.0 and 0.4.0 each changed the nodes' protocol, so each needed a full stop, and none could be rolled back without a copy of the folders.

## The design
The metalog has a cluster version, and a node writes only that version's formats. Running mixed and rolling back are then one property. `metalog upgrade finalize` raises the version.
The choices below were made by reasoning, and only the chosen ones were built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does the leader learn the releases? | In the presence that engines and relays already sent each second. Storage loops and sequencers now send it too. | A message of its own would need the same forwarding and expiry again. A field in the reports would travel thousands of times a second. |
| Whose word counts? | Only that of the boot which the metalog has registered. Any later boot applies the new version before its own registration, so an old binary that races with finalizing halts before it serves. | The newest word of an address may be a late one from before a rollback. |
| What does the command name? | A version, so a late attempt can't finalize the next upgrade. | "Whatever all support." |
| Which versions does a release support? | All up to its own. | A range needs a way to skip releases, and nothing needs it yet. |
| Where is a snapshot's version? | In front, behind a mark that no older snapshot begins with. | At the end, an old binary would have to parse all before it, and so no part could ever change. |
| How does an old binary touch nothing? | The folder's `owner` file, which is read first, gains the version. | Each file's own version would stop it too, but only after it had recovered the others. That remains the guard for the moment before the label is rewritten. |

## Pinning the layouts

| option | verdict |
| --- | --- |
| A test program that lists the types, and prints their fields by reflection. | It can't see the many structs that are private to one source file. Nor has it the fields' names, so swapping two `SeqNum`s would pass. |
| The codec registers each type that it is used with. | That is complete, but also has no names, enum values or defaults, and it puts test machinery into every build. |
| Golden bytes of sample values. | Each needs a public encoder and a build to be rewritten, and a new optional case goes unseen. |
| **Read the declarations from the source.** | Chosen. It follows every message, and a list of file formats, to all that they use: about 350 declarations, in 2 s (measured), with no build. |

Functions that pack bytes by hand are pinned by a digest of their source. That only makes their authors look, and proves nothing. The proof is a run against the real older release.
The JSON of workflows' histories and of keys' states isn't pinned here. The archives in `tests/fixtures` show only that old ones are read.

The made-up next release is seven edited source files, linked in front of the ordinary libraries. A new alternative of `Entry` would have changed a header and rebuilt nearly everything, so it renumbers the commonest entry instead.
With the gate taken off its entry, or off its anchor, the fault run failed as it should.

## The drill
Each host runs the same script and does its own share, so one machine and many take the same path. A domain is lost by freezing its processes, which needs no root and breaks no connection.
The load generator had to gain two things: a run that lasts until a signal, since no phase has a known length, and counts by the time at which steps were *due*, so that shed and failed steps count as late.

[What it found](the-drill.md) has an entry of its own.
