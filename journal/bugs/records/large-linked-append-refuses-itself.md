# A large append with further tags refuses itself, and fills the disks while it retries

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** docs/limits.md allows 1 MiB with 31 further tags, and the cluster "keeps working" with no fault at all. No data is lost.

**Harm.** On an idle cluster whose status is "Healthy", one append fails as `overloaded` for its whole timeout. Each attempt writes a link, with
the whole record, and gives it up. So one call of 1 MiB took 86 to 122 MiB on every storage node in 10 s, which only a trim gives back.

**How often.** 3 of 3 runs, within the first four appends, with `storage.recent=8MiB` (the least that is accepted). The control passes, and so do records of 900 KB.
With default settings it showed once, for a batch of two 1 MB records with 31 further tags each, on disks whose writes take 150 ms (strace). At 30 ms that landed after 4 s.
It needs the links of one append that a loop writes, as primary or follower, to pass `storage.recent / 8` (at most 16 MiB) before they are synced.

**Cause.** `Log::congested` (src/server/storage/log/log.cc:201) is the loop's, and counts the append's own links. `Primary` refuses a link by it
(src/server/storage/replica/primary.cc:235). The exception for "a large append's own links" (`newest_linked_`, primary.cc:225-227) is kept for each shard, so it
doesn't cover the first link in another shard of that loop. The home passes the refusal on, and the retry is a new attempt that meets the same.

**Previous release.** It has it too (a4a6fed: the same script fails, with 130 MiB).

**Fix.** Load no longer ends an attempt that has written something. The home refuses an append only if every link was refused, and otherwise repeats the refused links until there is room, for at most 5 s after the
last that was ordered. The exception for an append's own links is now the loop's, so that they mostly go in one round.

The story then showed a second cause. The engine repeats a slow append, and the home refused that repeat for the load of the first copy's links, which ended the call. A repeat now joins its pending twin at any load.

**Tried in vain.** On paper, only making the exception the loop's: a follower's copies congest it too, and two large appends would still refuse each other. And letting the home insist on a link: a shard with a
hung disk would then have no bound.

**Cost.** Under overload, an append with several links may wait with some of them open, where it was refused at once. A refused link is sent again after 100 ms to 1 s, with its record (both reasoned).
A failover still begins a new attempt.

**Test.** The `LargeLinks` stories, and the case of this name. Without the fix none of the stories' appends landed.
