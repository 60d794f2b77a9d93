# When held records are released

Three faults lay where a release meets something else: a late attempt, a forgetting, and a full disk.

## A released record's ID was forgotten too early
A call that is told `duplicate` of a held record has a date above that record. Once the tag is released and trimmed, only the release tells that a late attempt
of the call is not new. A design review found two ways to lose it, and both made a second record in a story.

| way | cause |
| --- | --- |
| A disk that is over half full copies forward in steps. | A step dropped the release, and admission heard of the trim only after the last step. |
| A replica that was away skips the passes that its peers have made. | It took their point, and not the date below which they had lost IDs. |

Every pass now raises that date before it begins, and a peer sends it along. The date had existed for commands only, and was capped at the newest one. That cap hid a third
way: a command that arrived during a pass without room lost its IDs below a date that had been fixed before it came.

## Slow appends to new tags were refused
A forgotten tag looks new, so once the index could have dropped one marker from a call's date on, every tag was refused. Under load that took 3.5 s with 14 s kept. The date of
lost IDs did the same, and raising it for every release would have made that far more common.

| option | verdict |
| --- | --- |
| Admit a tag that has no marker. | It makes a second record of a forgotten tag's first one. |
| Keep the trimmed IDs for 30 s. | With 14 s kept it triples the index. |
| Keep the held records' IDs in the held file for 30 s. | Every finished workflow would be copied. |
| Keep the markers and the commands for 30 s. | Chosen. It is 26 bytes for a tag, and readers already go by the metalog's forgettings, so the index only hears of them late. |

The index's own record of what it may have dropped still decides, so the clock changes only how many appends are refused. A rebuilt replica copies the hidden markers, and its source's record with them.
A tag whose hold reaches below the date has lost nothing, and is no longer refused for its old records either.

Measured once, with 14 s kept, 6,000 steps a second, and a client's two engines paused for 8 s: 13 of 100 first records were refused before, and none afterwards.
Runs of the index that were removed unread are now merged down to their markers first. At 30,000 steps a second with 5 s kept, on three busy cores, storage had 49.0 and 50.5% of the
servers' CPU without the delay, and 49.0 and 49.9% with it. It wasn't measured at the peak.

My first rule refused any tag that had had a command since the date. A random run showed a tag that gave up records which it never had, and was told `trimmed`. Another showed a
primary that had been replaced: it called an ID trimmed which its successor had given to a new record. So the engine now confirms such a refusal with a strong read, as it does a conflict.

## Disks stayed full
Forty held tags filled disks of 400 MiB, and half of them were released, two a second. I expected held files that were half waste, with no room to be rewritten. Measured, with 16 shards:

| | log, MiB | held files | free | |
| --- | --- | --- | --- | --- |
| full | 326 | 0 | 46 | |
| afterwards, before this change | 312 | 87 | 0 | for good |
| afterwards, with shards in step | 297 | 31 | 43 | 4 s after the last release, and taking appends |

So the guess was wrong for this case. A loop's shards share segments, and each copied forward at its own pace. The quick ones took all the room, and the slowest couldn't pass the first segment.
Releasing all at once had only left less to copy. Now no shard goes beyond the hindmost's next step while room is tight. A replica that lags isn't waited for: it may need its peers
to free their logs first, and two loops could then wait for each other.

The guess was right for disks that fill while trims come. Then the files are the whole disk, and a rewrite needs room for all that one of them keeps. On a large disk the reserve is a sixty-fourth, so that holds with a dozen shards too.

| option | verdict |
| --- | --- |
| Stop copying while a rewrite still fits. | The log then can't be freed, and letting it go on when that gains ratchets the file up again. |
| Count the largest file twice toward a full disk. | It halves what one shard may hold, and cures no disk that is full already. |
| Punch the dead chunks out where they lie. | The scrub, peers and backups read the file in a row, and would need a chunk for gaps, written over live blocks. |
| Several files for a replica. | It changes checkpoints, copying and backups. |
| Copy the live part of the front to the end, and punch out the front. | Chosen. The index already lets a later position win. Peers and backups see a new file, so only the checkpoint gains a number. |

A shift leaves the dead postings in the index, so a rewrite still follows once there is room.

Simulated, in twelve stories of 1 to 16 shards on disks of 16 MiB: two stay full without keeping step, and five without shifts. With both, 120 of 120 recover.
Ordinary random runs seldom shift. So 4,000 of them, and 150 of the backups', were run on a build that shifts at every chance, and none lost a held record.

## States and postings
A tag's state was derived from three numbers and a trim point at each use. It is now one of four names, and only events change it. Events and commands are types of their own,
and one class packs them into postings. I left the packing as it is: further fields would widen every record's posting, and another layout needs a migration.

## What remains
- A purge and the cure of a damaged file still need room for a rewrite.
- An append whose own tag has lost a record since its date is still refused once the IDs are gone, which under load can be sooner than its timeout.
- While room is tight, a shard that waits for a dead shard's link holds up its loop's other shards.
