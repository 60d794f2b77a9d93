# A request ID stays taken for a window

## The problem
Release 0.3.0 freed a request ID at the instant at which its record went. So a server had to date each removal exactly, through restarts and rebuilds, and a client had to place its call on one side of that instant.
An error in either direction was a bug: a repeat landed, or a free ID was refused. Five cases still failed, and several of them had come from fixes of the others.
The machinery included the ages of trims in three clients, an assumption about the rates of clocks, half a second of waiting in every trim, and a search for what each release could have taken.

With only a lower bound, remembering too much is legal. So the ID now stays taken for at least `retention.ids` after the removal. [The manual](../docs/protocol/holds.md#the-window-of-request-ids) has the rules.

## Options
A throwaway model in Python had one shard with two replicas, holds, give-ups, lagging passes, restarts, rebuilds, full disks and stray attempts. It had no links. These counts are simulated.

| rules | random schedules in which a repeat landed |
| --- | --- |
| as built | 0 of 20,000 |
| The window runs from the append, and not from the removal. | 2,975 of 3,000 |
| A forgetting comes at once. | 2,776 of 3,000 |
| A forgotten tag takes its IDs even if a release has only just let the forgetting take it. | 625 of 3,000 |
| An old attempt is admitted if its tag has no newer trimmed record, whatever was released. | 194 of 3,000 |
| The index drops IDs by the pass's own trim, and not by the trim point at its end. | 42 of 3,000 |
| A release's IDs go with the trim before it. | 58 of 3,000 |

These were rejected on paper:

- **A release appends a hidden record.** Then no release could make a tag new at once, and one more rule would go. But programs must not meet that record, and a tag has one marker. Once the record was trimmed, `if_last` and reads would need the number before it too, in the index, the held file and the backups. One date in the stored hold does the same job.
- **A full disk raises the metalog's ID point.** One full replica would end the window of every shard, just when all callers are retrying, and clients would take new dates and repeat.
- **`retention.size` counts the window's IDs.** It would delete records to make room for the IDs of deleted ones, and sooner than the same setting did before. The setting has never counted the index.
- **`retention.ids` in the declared policy**, so that the longest applies. That changes the layout of an entry, of snapshots and of `status`, for a setting that deletes no record. The leader's applied, [which was a bug](bugs/records/shorter-window-of-ids-applies-unnoticed.md).
- **Records' times as the window's clock.** A wall clock that jumps ahead would end the window. The leader counts its own awake time, and stops while its last tick is uncommitted.

## What the random runs found
In one of about 11,000 seeds a repeat landed within the window. A forgetting that overtook a hold raised the hold's forgotten point even if the tag had later trimmed records, and so wasn't forgotten.
That was harmless while the point only hid older markers, but the new rule frees the IDs below it. Now the point rises only if the tag really was forgotten. The model had no such races.

A workflow's signal that was sent again after its checkpoint and trim failed with `trimmed`, where it used to be accepted and ignored. The SDKs and the HTTP API now count that refusal as a duplicate.

## A release after a forgetting
At first a release let an earlier forgetting take its tag at once, as in 0.3.0, while its IDs had their window still to come. So a tag read as new and yet refused its old IDs, for ever if no further trim came.
A random test on real processes found that. Now a forgetting spares a tag until the ID point has passed its release, so a forgotten tag takes every ID. These were rejected on paper:

- **Free the IDs a window after the release, with no further trim.** A stray attempt of a call that was told `duplicate` has the same date as a new call until the trim point moves, and would land.
- **Spare the tag until a forgetting's own point passes the release.** That needs no ID point with each forgetting. But a cluster that never forgets would keep every such hold in its held files for ever.
- **Date the marker in the index.** Merges, rebuilds and backups would all have to carry the date.

## A trim that overtakes a release
At first a release's date was the trim point at its primary's ruling, which is in the log. But readers see the records until the release's cut, and a trim that was ordered between the two counted as the trim after the release.
The window was then short by the release's delay, and with a window of zero a repeat made a second record at once. Seed 344 beyond f found that, though no fault is needed.

The date is now the trim point at the cut. Replicas must agree on whether a tag is new, also one that replays the log days later, and a release has no record whose numbering could carry the point.
When each replica dated a release by itself, a late one used the next trim point, and one random run in 2,500 refused a free ID of a forgotten tag: a debugger showed the date 118 for a release at 117.
But a date is only ever compared with ID points, so two dates that no ID point separates are as good as equal. The metalog therefore keeps the shards' lengths at past trims, and drops a trim once no ID point, of a kept forgetting or still to come, lies between it and the next.
That takes 8 bytes a shard for each of the window's 64 ticks and for each kept forgetting, or about 130 kB with 240 shards and a trim each second (calculated). These were rejected on paper:

- **Log the point with the next record's numbering.** A late replica would have to read ahead, without bound on a shard that has only links, and the metalog would keep such a shard's points for ever.
- **A second entry that dates the release.** A forgetting can overtake that one too, and a new primary would have to remember the undated releases.
- **The leader begins a trim's window only when every primary knows of the trim.** One shard that is down would then stop every forgetting.

That a date meets only ID points was not quite true. It also decides whether a trim had passed the tag's last record, and a late replica can think so wrongly. If another hold had prolonged the tag, that replica
then stored the last record as the marker, and after a forgetting a read across the floor was not told of the trim. A random backup found it. Now an end's date counts only if the hold has really lost that record.

## Full disks
For a while (5a143e87) a replica dropped its IDs once it had stayed full for 5 s, if the window had over a quarter as many IDs as the log had records. That assumed that the IDs had filled the disk.
But one full node of three dropped 40 KB of IDs from a disk of 64 MiB, its peers were later rebuilt from it, and 440 repeats landed about 45 s after their trim (measured). So no disk ends the window now, and one that IDs have filled refuses appends until the window has passed.

## The upgrade
At first an upgraded cluster's ID point began at its forgetting point, although 0.3.0 had dropped the IDs up to its trim point. For one window that looked like a restore, whose refusals are final.
So an undated HTTP append with a new ID, which met a starting engine, got `trimmed` with no retry (measured). Now a leader ticks before a log's first trim, and trims that are older than the first tick get no window.

## What it costs
The index keeps a posting of each trimmed record for the window, plus up to 15 s. On a shard that has had a release since the last trim, it keeps them until a window after the next.
At 2 million appends a second that is 240 million postings, or 12 to 29 GB over three replicas (extrapolated).
After `metalog bench --simple --rate 8000 --trim 1 --seconds 60`, a storage node's index took 18.8 MB, against 5.7 MB with 0.3.0, and the servers spent 163 µs of CPU on a step, against 141 (measured, once each, on a busy machine, so the second pair says little).
In return a pass no longer copies the IDs of released records out of the log, since the index has them.

An ID can't be used again right after a trim, and a forgotten workflow's ID is free two minutes later than before.

## A short retention at full speed
A load that keeps a second of records [lost a quarter of its rate](cost-of-the-new-rules.md) to two minutes of IDs. By reading, merges and the probes of hot tags were to blame. [A profile](deep-index.md#what-the-window-of-request-ids-cost) found a larger cause.

## The rules in detail, as of 0.6.0

- The metalog's *ID point* is the trim point of one window ago. The leader raises it, and lets no forgetting pass it.
- The primary refuses an ID that its index or held file still has, unless the tag is forgotten.
- A posting under a further tag has a hash of the home tag and the ID. So that tag's primary refuses the link of a record that its hold still keeps.
- If such a tag loses a record after its trim and before a pass has copied it, that pass copies a digest of the ID. It copies none for records that were given up before their trim.
- If a release takes records at once, their window counts from the trim point at its cut. Forgettings spare its tag until the ID point has passed that, and the held file keeps the tag's marker meanwhile.
  If a trim overtook the release, the primary logs that point in a second entry, for replicas that replay it much later.
- The index and the held file drop an ID once the ID point has passed the trim or release that removed its record.
- The primary refuses an attempt that is dated below the ID point, unless the tag's marker and hold show that it has lost nothing since.

If a condition fails, no link is sent. So where the home tag may have lost a record since `if_last`, the engine asks each further tag's primary for the ID before it answers `conflict`.
