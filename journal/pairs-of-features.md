# Each feature against each other

## The problem
The core passed every fault run, and the faults that lost or repeated data lay where two features meet. After they were fixed, a second reader (a model, which had written none of the fixes)
read each pair of trim, forget, hold, release, erase, backup, restore and a late call. It looked for data that is lost, repeated or comes back, and for work that stops.
The table comes from reading the code. Only the findings were run.

## The pairs
| pair | what keeps it right, or what was found | [the next reading](#the-next-reading) |
| --- | --- | --- |
| trim, trim | The point only rises, and the reclaimer finishes one trim before it takes the newest. | Nothing. |
| trim, forget | Readers go by the metalog's forgettings, so the index may hear of them 30 s late. Its own record of what it dropped decides which appends are too old. | Nothing. |
| trim, hold | The log is freed only up to the copied forward point. Shards that keep step can't wait in a circle, since each one's next step lies above its own point. | Nothing. |
| trim, release | A pass raises the date of lost IDs before it drops any, and peers pass that date on. A file's front is punched out only after a checkpoint has the moved postings. | Nothing. |
| trim, erase | The purge goes by the boundary, so it reaches trimmed bytes that are still on disk. An erasure is refused if a record that it must spare is trimmed. | Nothing. |
| trim, backup | The cut is fenced after the markers are copied. A backup that is overtaken takes new markers. | **Found:** 4. |
| trim, restore | The restored index notes that it lacks the trimmed IDs. | Nothing. |
| trim, late call | Dates. **Found:** an engine that had just started gave clients the date 1. | Nothing. |
| forget, forget | The metalog drops an old forgetting only when no kept record precedes the next one. | Nothing. |
| forget, hold | A hold remembers whether its tag was forgotten, and which forgettings crossed it. Hidden markers go through the same test. | Nothing. |
| forget, release | The release's record or its command outlives the IDs. Once that evidence is gone, all older dates are refused. | Nothing. |
| forget, erase | A tag's new records lie past both the erasure's number and its boundary. | Nothing. |
| forget, backup | A backup copies hidden markers too, and its cut has the forgettings that hide them. | Nothing. |
| forget, restore | The restored index assumes that it lacks every forgotten marker. | Nothing. |
| forget, late call | A first record's condition notices a forgetting since its copy was sent. **Found:** a signal didn't. | Nothing. |
| hold, hold | A second hold keeps the floor. One that follows a trimmed release begins at its own cut's trim point. | Nothing. |
| hold, release | Events apply in the order of their numbers, and a stored hold's `newest` makes replaying them harmless. | Nothing. The manual now says that a hold doesn't take back what was given up. |
| hold, erase | A purge rewrites every held file, with its unpunched front, and passes redact what they copy. **Open:** that needs room for a rewrite. | **Found:** 2. The open point is closed: a purge shifts such a file. |
| hold, backup | The held file's name changes with each boot and each new front, so two files are never joined. | **Found:** 3 and 4. |
| hold, restore | The held file is restored with the points that it was copied with. | Nothing. |
| hold, late call | An append's own hold takes effect where its record lands. A tag whose floor is below the date has lost no ID. | Nothing. |
| release, release | Floors only rise, and a release of an ended hold changes nothing. The retry of a releasing record after its trim is a new append, which misled the second checker. | **Found:** 7. |
| release, erase | Released copies stay in the held file, which the purge rewrites. A release without a record needs no data. | Nothing. |
| release, backup | The cut is at least as new as the trim that the held file reflects, and has the log from the base on. | Nothing. |
| release, restore | The copied points have the date of lost IDs. A restored replica assumes that it lacks the older commands. | Nothing. |
| release, late call | A release ends no hold that is newer than its date. | Nothing. |
| erase, erase | A tag's listed erasures rise, and the newest one's boundary follows every record up to its number. | **Found:** 6. The advice to wait only for the last erasure of a job was wrong too. |
| erase, backup | Each piece notes how many erasures it reflects, and one that has missed compacted erasures is copied again. **Open:** a backup fails if more are compacted while it runs. | **Found:** 3, and 5 in the fix of the open point. |
| erase, restore | A manifest vouches for no erasure past its cut, a count of purges waits for the anchor, and data that was set aside fails the wait. A first-version manifest still vouches for the compacted ones, so no replica is discarded. | Nothing. |
| erase, late call | The primary lists the later records to spare, and ends the tag's open attempts at links. | Nothing. |
| backup, backup | Only the holder of the claim can rename a manifest into place, or delete pieces. | Nothing. |
| backup, restore | A folder is continued only by a history that contains its cut. | Nothing. |
| backup, late call | A call that lands after the cut is simply not in the backup. | Nothing. |
| restore, restore | Each begins an incarnation that depends on its cut and its plan. | Nothing. |
| restore, late call | Clients' marks and the incarnation in each message refuse it. **Open:** an HTTP caller's own `upto` from the old history is taken as a number of the new one. | **Found:** 1. HTTP callers can send their mark. |
| late call, late call | Each has its own date. A refusal for a trim is confirmed by a strong read. | Nothing. |

## The date 1
One run of the second checker had five appends told `trimmed`, 10 ms after all nodes had restarted. The guess was that a restart drops what keeps released tags' names. That is true, but it refuses only appends that
are older than the lost IDs, and these were new. Four more runs had no such failure. With each refusal logged, one of them showed appends with the date 1 right after a restart, when the log was trimmed before 22,402.

An engine that had no metalog yet answered the question for a date with 1, and the client used that for a second. A shard that had dropped any marker refused those appends. The client begins again unless a copy is in doubt, as
one often is while primaries change. The engine now answers after a fence, and a story fails without that. The failed run's own logs are gone, so that this was its cause is inferred. Refusing the question as `unavailable`
would have been shorter, but fails a client that doesn't retry.

An HTTP append that arrives before its engine has the metalog still gets the date 1, since no later one is known to be safe. It was told `trimmed`, which asks for no retry, and [now gets a 503](#the-open-points).

## A refused signal that landed
An engine sent a signal twice, and the second copy was told `ended`, as `not_applied`. Then the tag was forgotten, a new workflow took the ID, and the first copy reached it. The trimmed release refuses such a copy only if
the call began before that trim.

| option | verdict |
| --- | --- |
| Call the outcome `unknown` after a second copy. | It is one line, but the signal still lands, and senders act on `ended`. |
| Send a copy back if its tag may have been forgotten since it was sent. | Chosen. Conditions do the same, and an engine that still waits sends another. |

## Moving a held file's front, once more
The index in memory was replaced after the runs that shift at every chance. With the new one, 1,500 further seeds of such a build passed (simulated).

## Faults found after the table
| fault | what was done |
| --- | --- |
| A hub passed on hints of an earlier incarnation, and its relays gave them their own. They could deny a record of the new history. | The hub drops them (4f3b063). |
| The clients refused a release whose `before` lay past its caller's own, older `upto` as `beyond_tail`, though the log was longer. | 21bdee8 took that check out. That was wrong: nothing else bounded `before`, so a late attempt gave up held records that were younger than the call. a22e0c9 put it back as `invalid`, in two clients and in HTTP. [Now the primary does it](#late-releases). |
| A parent could miss the erasure of a child whose start was trimmed before any dispatcher had saved it. | b83b1a2 only stated it, and kept the random runs clear of it. f5be335 mended it. |
| At 72 racks, half of the functions waited for credit at the shards of the busiest shared tags. | [A merged fetch is cheap again](a-floods-backlog.md) (19ba01b). |
| The test of old workflows listed them before any dispatcher had made new tables. | 3139f9a made it wait, and [weakened it](changed-fault-tests.md). 0e77525 made it strict again. |

## The open points
### A twin of a spared record
Seed 900600 at 4f3b063: an erasure spared a later record by a digest of its bytes, and so also an identical earlier one, which a further tag's hold kept.

| option | verdict |
| --- | --- |
| Put the attempt into the digest. | The first idea. But a record whose further tags are on its own shard has no attempt, and the story fails there too. |
| End the purge only once held records are copied forward, which goes by number. | It delays every purge, and a backup's pieces would still have the twin. |
| A digest of the ID, and of the attempt or else the batch. | Chosen. The log's table gives a position's batch. The metalog also no longer has a hash of anyone's data. |

### Late releases
The primary now bounds every release, and tells the engine if it would touch a later hold or record. The clients' checks are gone.

- `release --before` could raise the floor of a hold that began after the call. Doing nothing whenever there is a younger hold, as a whole release does, would never work on a tag whose every append holds. So it goes by
  the hold's beginning. The held file doesn't store that, so in doubt the call is refused, and never told of a success.
- A `Release` without `upto` is dated by its arrival. That date may be too early, so it gets an error that may be retried.
- A releasing append has only the trim point as its date. One with a condition needs no other.

| for an unconditional releasing append | verdict |
| --- | --- |
| The client reads the tail first. | Exact, but a round trip and a new message in three clients. |
| The tail when its socket was last seen empty. | Exact, and built first. A release that followed its hold at once was nearly always refused and sent again: 9.6 ms at the median, against 1.2 for a plain append (measured once, 300 calls). |
| The same, with 20 ms of slack. | Chosen: 1.1 ms, and no refusal. It uses a clock, but no promise rests on it. A retry is a duplicate, and an append of unknown outcome may land at any time. `if_last` is exact. |

### A purge on a full disk
It could be blocked for good: in 8 of 12 shapes of `HeldRoom`, no purge ended within a minute (simulated). One shard's held records may take half of a disk, and then never have room for a copy of themselves.
Redacting in place could tear all replicas at once. So such a file is shifted past its old end, as for released records, and its front is punched out and synced. Each write now also cuts off what an earlier boot left beyond it.
96 further seeds passed.

### Smaller ones
| fault | fix |
| --- | --- |
| A backup failed if erasures were compacted while it ran. | It keeps those that come. If it was cut off and has missed some, it copies the shard again. Doing only the latter might never end under a large job. |
| A replaced primary could refuse an ID as erased that a new record had. | A strong read confirms it, as for a trim. |
| An undated append that met a starting engine could be told `trimmed`. | It is told `unavailable`. Refusing all such appends would fail the many that succeed with the date 1. |
| An HTTP `upto` from before a restore is a number of the new history. | No server can tell that from the number. The mark does, and the workflows' calls now take it too. |
| With a dispatcher in the history, `metalog check` looked for no missing number. | It excuses only those that a trim has passed. |
| `http.crowds` got a 429 in two of four sanitized runs. | It wasn't slowness. Each token's session takes two files that no budget counted, so files ran out first. A newcomer now closes idle connections until its call has three. Moving only its own file down was my first fix, and left none for its session. |

### A hot tag behind a paused engine
On real machines with 8 s kept, 13 appends to a busy tag failed as `trimmed` after less than 3 s. A busy log keeps trimmed IDs for a quarter of its retention, and a tag that loses records all the time then refuses every older date.
Clients began again only if no attempt was in doubt, and a paused engine always leaves one.

| option | verdict |
| --- | --- |
| Keep the IDs for 15 s in any case. | It makes that index nearly three times as large (computed), and only moves the limit. |
| Begin again if the new trim point lies below all that the client had seen when it dated the call. | Chosen. Any record of the call comes later, so the new date still protects it. It isn't done if the primary has found the ID among the trimmed. |

The SDKs' case gave the same error before the change, with a real paused engine. It wasn't run again at full size.

## The next reading
After further fixes, another model that had written none of the code read all 36 pairs again, with the primary's rules, the held files, the purge, the backup, the clients and the HTTP side open together. The table's last column
has what each gave. It asked one question more than the first reader: does each job still end if the other feature never stops? That found four of the seven. Each finding was run in the simulator before it was fixed.

| | finding | fix |
| --- | --- | --- |
| 1 | A trim or an erasure that slept through a restore in an engine took records of the new history. The first table was wrong that each message has the incarnation. | Commands have it too (a2967ed). |
| 2 | Each purge rewrites every held file, and whoever was copying it began again. With erasures of unrelated tags, a new replica hadn't copied 4 MiB after 60 s. It took 0.6 s once they stopped. | A rewrite or a shift waits for the furthest copier (84bc789). |
| 3 | For the same reason a backup never ended. Each write counted as progress, so it never timed out, and it left 63 MB for those 4 MiB. | The same, and a backup that must begin again speeds up. |
| 4 | While a backup copied markers or a held file, its source freed nothing. The disk filled, and the replica fell behind and was discarded. | The source keeps only what it keeps for any backup (84bc789). |
| 5 | A backup remembered compacted erasures, but looked only at a tag's newest. The repeat of an older call hid a newer one, whose data then stayed in the folder for good. | It keeps the one that reaches further (84bc789). |
| 6 | Under many erasures, one was compacted before its caller's next poll, which erased again. The wait never ended. | They stay listed for 2 s after their purge (a2967ed). |
| 7 | Releasing appends of one tag went one to a cut, so 2,324 of 5,000 timed out. | They wait only for pending holds (cc2c991). |

The reader then read those fixes, and the pairs that they touch, and found nothing more. It also ran them against each other: backups amid holds, releases, trims and erasures, a backup that keeps dying while a purge waits, and 300 fresh
seeds of `RandomBackups`. A later change lets a client give an append in doubt a newer date (8a4fb05). That was read against trims, holds, erasures and restores too: a record that the call makes lies past the new
date, and an older date is refused wherever a newer one is.

These limits were seen by reading, and not run:

- Nodes that outlive a restore, though the manual says to stop them all, are guarded against only in part. An engine that has been paused since before the backup's cut follows the new history when it wakes, with any request that is still
  in an old connection. What storage nodes send each other directly has no incarnation.
- A wait that polls less often than every 2 s, or while the list of erasures is full, can still erase again and wait for another purge.
- Each erasure makes every scan drop what it has read ahead, and each purge closes the open segment.

### What that reading missed
After its last, clean pass, a random run found an answer that outlived its erasure's listing (2942cfa). The reading had tried late calls against the compaction of erasures, but not late answers.
Going through every message that carries data then found the same in batches between replicas, pages of held files, a backup's answers and merged fetches. [All are mended](erasing.md#an-answer-that-outlives-its-erasures-listing).

## A release at a primary that lags
After the readings, 100,000 fresh seeds at efd64a2 had six failures. Two were like [the audit's false alarm](changed-fault-tests.md#the-audits-reader-woken-by-an-earlier-calls-record), and two were one breach of promise 4 (42036075 and 42050696).

A held record lay below the trim point. A call with its ID began, dated by that trim, and then a release. The primary had yet to hear of the trim, so it parked the append but took the release, and noted the old trim point with it. The release then seemed older than
the call, and the call made a second record where it should have been told `duplicate` or `trimmed`.

A release already waits for a fence in its engine. It now carries the trim point that it saw there, and the primary waits for that, as it does for an append's date. Noting the trim point of the release's cut would also do, but needs it kept for each pending command.

A second reader saw a narrower case, which wasn't run: the trim and the repeat both come after the release's fence, while the release is delayed and its primary lags. A follower may then still show the record during the repeat.
The trim point of the release's cut would close that too. Until then the promises state it.

Two seeds are **not explained**:

| seed | at efd64a2 | with the fix |
| --- | --- | --- |
| 42076482 | A repeat was told `trimmed` around a release, and the checker says that its record was still kept. No second record was made. Either may be wrong. | It passes, perhaps only because the run has changed. |
| 42059928 | A byte of a replica's held file was flipped, and that replica stayed behind or damaged for good. No answer was wrong. | It still fails. |
