# Ten million held tags

Users hold every open workflow. So everything that might walk the held tags was tried with ten million on one storage loop, each with one record of 32 bytes. [The pass](one-sweep.md) has an entry of its own.
All figures are measured once by `bench/deep/many_held.py`, on four cores of a machine whose load average was 40 to 90. So the counts are sound and the times are rough.

| | seconds | storage's CPU, s | read from the log | its limit, and what stands in the way |
| --- | --- | --- | --- | --- |
| a restart, with the tags in the log | 4.9 | 4.4 | 1 MB | It loads the table of pages, and then has 68 bytes a tag. The aims are 10 s and 100 bytes. |
| a pass that finds all unchanged | 16 | 10.7 | | It looks each tag's new records up, at 1 µs. |
| a list, from the log | 283 | 190 | 40 GB | The disk's 110,000 reads a second allow 90 s. One page of 256 is under way at a time. |
| a list, from held files | 98 | 60 | | Six lookups in the index for each tag. |
| a rare prefix: first, and again | 279; 9.7 | 179; 4.1 | 40 GB; 9 MB | The first reads every name. |
| the census | 827 | 94 | | The leader asks for a page every 10 ms. |
| an erasure of a tag that isn't held, before | 41 | 51 | | It rewrote all 3.1 GB of held files. |
| the same now, with five million | 2.6 | 1.8 | | It reads the files once in each boot. |
| an erasure of a held tag, with five million | 18 | 15 | | It rewrites that shard's file. |
| a backup | 76 | 11 | | Nothing needed mending. Its progress shows 0% while it copies held files. |
| a refill of a wiped node, with five million | 14 | 12 | | Nothing needed mending. A move copies in the same way, and wasn't run. |

With ten million waiting workflows on two engines, the tables took 89 bytes for each. After one engine's kill its five million were called again after 10 s, nearly all of it loading their tables.

## Lists and the census
A million took 55 s from the log, and 20 s from held files. I expected the disk's reads to be the whole cause. But each page of 256 tags also scanned 4,096, and walked the index's ring of up to a million postings. A scan now serves all its pages, until a hold arrives in its range of keys.
A million then took 18 s from the log, or 41 s with three replicas on those cores, and 9 s from held files, with 64 names loading at once in place of 32. The two changes weren't measured apart.

The index has no names, so a list's reads remain. But the census and lists of a prefix come again and again, and need only a name's beginning.

| option | verdict |
| --- | --- |
| Names in the index | It would end all those reads. But it adds postings to every hold on every replica, and is a new format. |
| A census by samples | A small tenant among millions of tags would be counted to within a fifth at best (computed). |
| Sorting the names' reads, as a pass does | In a real log a name lies in every second block or fewer, so few reads would be shared. |
| **Remember each name's stem in memory** | Chosen. It is exact, and takes 12 bytes a tag only on a replica that has been asked. A restart or a new quota's prefix costs one more walk. |

A stem reaches to the first slash, or to the end of the longest prefix of a quota. The census also leaves out the tags that no trim has reached, which are most of them if workflows are shorter than the retention.

I then added a pause to the census, in proportion to its work. The run showed that the leader's own pace already keeps it to a tenth of a loop, so that was taken out. Instead a large cluster walks up to eight shards at once, which [broke once](bugs/quotas/census-of-many-shards-never-ends.md).

## Purges
Every purge rewrote every held file in the cluster. A file is now spared if it has no copy of an erased tag's records. The index knows the copies under that tag. Those under further tags are found by reading the file once, and their homes stay in memory.
A file that is damaged, shifted, or from before seals is rewritten as before, and so is any file if the erasures are no longer listed. A spared file is cut at its end, since an earlier boot may have written further.

Zeroing the copies in place would spare the last rewrite too. It was rejected because a torn write could then damage held records, and the index's seals would have to change with it.

## Trims that keep up
A loop rests for 100 µs for each unchanged tag after a pass, which is 1,000 s here. Only a full disk ended that rest, so a loop with little room refused appends first. A story showed it with 8,000 tags.
The rest now ends once the log has taken a sixteenth of the free room. A disk that is over half full goes in steps of 1/64 of the log, and each step looked at every tag. It now takes as many steps as fit in an eighth of the free room.

A pass that looks only at changed tags would need no rest. But commands are indexed under derived keys, so they can't be listed, and a stored tag's new records leave no event.

## How these meet the rest
| | rule |
| --- | --- |
| trims, holds and late attempts | A kept scan has only keys, and each tag is still judged when its page is made. A stem never changes, since a key has one name. |
| quotas | A replica forgets all stems when a quota gains a prefix. Its answer says which quotas it went by, and the leader asks again if those are older than its own. |
| upgrades | A replica of 0.5.0 gives the census whole names, and a leader of 0.5.0 gets them. No stored format has changed. |
| erasures | They leave tags' names, so stems need no purge. |
| restarts and restores | All of this is in memory, and is found again. |

## What holding costs at the peak
**The run on 32 cores with `--hold` and no trim has not been measured.** On one loop with one replica and `--trim 3`, storage took 4.8 µs a step with holds and 2.9 without, and the rate fell by 29% (measured once, on busy cores).
In that profile pages are about 10% of storage's CPU, passes 6% and their jobs more, and admitting, settling and looking up holds 2 to 3% each. Nothing was changed for it.
A third of the pass is the search for further tags' IDs under released tags. Skipping that where a shard has no further tags would help only the benchmark, since workflows' notes have them.

## The rules in detail, as of 0.6.0

The index has only the tags' keys, so a list reads each name from the log or the held file. A replica remembers how the names begin that a list with a prefix, or the quotas' census, has read. Later ones then skip the other tags, and the census reads no name twice.

`bench/deep/many_held.py` gave one storage loop ten million held tags, each with one small record. These are single runs of this release, on four cores of a busy machine.

- : seconds: 
- a restart after a kill: 5: The node then takes 68 bytes of memory for each tag.
- a trim that passes them all: 87: It reads their 1.4 GB of log once, sorts 3.4 GB, and writes 3.1 GB.
- a later trim: 31: Both first wait for 15 s.
- a list of all, from the log; from held files: 283; 98: 
- a repeated list of a rare prefix: 5 to 10: 
- a backup: 76: 

With five million on three replicas, a wiped node refilled in 14 s. Ten million waiting workflows with IDs of 45 bytes take 883 MiB in two engines (`bench/machine/backlog.py takeover --workflows 10000000`).
