# Each feature against each other

## The problem
The core passed every fault run, and the faults that lost or repeated data lay where two features meet. After they were fixed, a second reader (a model, which had written none of the fixes)
read each pair of trim, forget, hold, release, erase, backup, restore and a late call. It looked for data that is lost, repeated or comes back, and for work that stops.
The table comes from reading the code. Only the findings were run.

## The pairs
| pair | what keeps it right, or what was found |
| --- | --- |
| trim, trim | The point only rises, and the reclaimer finishes one trim before it takes the newest. |
| trim, forget | Readers go by the metalog's forgettings, so the index may hear of them 30 s late. Its own record of what it dropped decides which appends are too old. |
| trim, hold | The log is freed only up to the copied forward point. Shards that keep step can't wait in a circle, since each one's next step lies above its own point. |
| trim, release | A pass raises the date of lost IDs before it drops any, and peers pass that date on. A file's front is punched out only after a checkpoint has the moved postings. |
| trim, erase | The purge goes by the boundary, so it reaches trimmed bytes that are still on disk. An erasure is refused if a record that it must spare is trimmed. |
| trim, backup | The cut is fenced after the markers are copied. A backup that is overtaken takes new markers. |
| trim, restore | The restored index notes that it lacks the trimmed IDs. |
| trim, late call | Dates. **Found:** an engine that had just started gave clients the date 1. |
| forget, forget | The metalog drops an old forgetting only when no kept record precedes the next one. |
| forget, hold | A hold remembers whether its tag was forgotten, and which forgettings crossed it. Hidden markers go through the same test. |
| forget, release | The release's record or its command outlives the IDs. Once that evidence is gone, all older dates are refused. |
| forget, erase | A tag's new records lie past both the erasure's number and its boundary. |
| forget, backup | A backup copies hidden markers too, and its cut has the forgettings that hide them. |
| forget, restore | The restored index assumes that it lacks every forgotten marker. |
| forget, late call | A first record's condition notices a forgetting since its copy was sent. **Found:** a signal didn't. |
| hold, hold | A second hold keeps the floor. One that follows a trimmed release begins at its own cut's trim point. |
| hold, release | Events apply in the order of their numbers, and a stored hold's `newest` makes replaying them harmless. |
| hold, erase | A purge rewrites every held file, with its unpunched front, and passes redact what they copy. **Open:** that needs room for a rewrite. |
| hold, backup | The held file's name changes with each boot and each new front, so two files are never joined. |
| hold, restore | The held file is restored with the points that it was copied with. |
| hold, late call | An append's own hold takes effect where its record lands. A tag whose floor is below the date has lost no ID. |
| release, release | Floors only rise, and a release of an ended hold changes nothing. The retry of a releasing record after its trim is a new append, which misled the second checker. |
| release, erase | Released copies stay in the held file, which the purge rewrites. A release without a record needs no data. |
| release, backup | The cut is at least as new as the trim that the held file reflects, and has the log from the base on. |
| release, restore | The copied points have the date of lost IDs. A restored replica assumes that it lacks the older commands. |
| release, late call | A release ends no hold that is newer than its date. |
| erase, erase | A tag's listed erasures rise, and the newest one's boundary follows every record up to its number. |
| erase, backup | Each piece notes how many erasures it reflects, and one that has missed compacted erasures is copied again. **Open:** a backup fails if more are compacted while it runs. |
| erase, restore | A manifest vouches for no erasure past its cut, a count of purges waits for the anchor, and data that was set aside fails the wait. A first-version manifest still vouches for the compacted ones, so no replica is discarded. |
| erase, late call | The primary lists the later records to spare, and ends the tag's open attempts at links. |
| backup, backup | Only the holder of the claim can rename a manifest into place, or delete pieces. |
| backup, restore | A folder is continued only by a history that contains its cut. |
| backup, late call | A call that lands after the cut is simply not in the backup. |
| restore, restore | Each begins an incarnation that depends on its cut and its plan. |
| restore, late call | Clients' marks and the incarnation in each message refuse it. **Open:** an HTTP caller's own `upto` from the old history is taken as a number of the new one. |
| late call, late call | Each has its own date. A refusal for a trim is confirmed by a strong read. |

## The date 1
One run of the second checker had five appends told `trimmed`, 10 ms after all nodes had restarted. The guess was that a restart drops what keeps released tags' names. That is true, but it refuses only appends that
are older than the lost IDs, and these were new. Four more runs had no such failure. With each refusal logged, one of them showed appends with the date 1 right after a restart, when the log was trimmed before 22,402.

An engine that had no metalog yet answered the question for a date with 1, and the client used that for a second. A shard that had dropped any marker refused those appends. The client begins again unless a copy is in doubt, as
one often is while primaries change. The engine now answers after a fence, and a story fails without that. The failed run's own logs are gone, so that this was its cause is inferred. Refusing the question as `unavailable`
would have been shorter, but fails a client that doesn't retry.

An HTTP append that arrives before its engine has the metalog still gets the date 1, since no later one is known to be safe. It may be told `trimmed`.

## A refused signal that landed
An engine sent a signal twice, and the second copy was told `ended`, as `not_applied`. Then the tag was forgotten, a new workflow took the ID, and the first copy reached it. The trimmed release refuses such a copy only if
the call began before that trim.

| option | verdict |
| --- | --- |
| Call the outcome `unknown` after a second copy. | It is one line, but the signal still lands, and senders act on `ended`. |
| Send a copy back if its tag may have been forgotten since it was sent. | Chosen. Conditions do the same, and an engine that still waits sends another. |

## Moving a held file's front, once more
The index in memory was replaced after the runs that shift at every chance. With the new one, 1,500 further seeds of such a build passed (simulated).
