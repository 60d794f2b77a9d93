# The continuous backup

Losing a site lost all since someone last ran `metalog backup`, and only the newest backup was kept. The aim is to lose at most 5 s, to go back to any second of a day, and to cost the peak at most a tenth.
[The protocol](../docs/protocol/backup.md#the-continuous-backup) has the rules.

## Where a base goes
A base is a shard's markers and held file, which let the log below it expire.

| option | verdict |
| --- | --- |
| Objects of their own, which a later base can share, as a single backup's pieces do | It spares copying a held file that has only grown. But abandoned and shared objects need a collector, and that races with a second copier and with the sweep. |
| **Chunks in the stream's own row of objects** | Chosen. Creating each key once then orders everything, expiry is one number, and the sweep knows one kind of object. |

The price is that each base is a whole copy. So bases are renewed only when trims have freed more than they cost, which at worst doubles what is written. An idle shard's base is copied again too, or it would keep every later object.

## Small objects
By default a log is never trimmed, and each stream adds an object for each busy second. With three streams, each month would add four hours to a restore (extrapolated, at 30 ms and 16 at once).

| option | verdict |
| --- | --- |
| Begin a new life. | The lag would grow for the whole copy. Running two lives at once needs the nodes to agree on when the first ends. |
| Merge objects in the bucket. | A merged object is a second kind, which the search, the expiry and the sweep would all have to know. |
| **Pull the old log again, into the stream's next objects.** | Chosen. The old objects then expire as usual, and only the download must know that a shard's log comes in two parts. |

It happens once the objects outnumber both 100,000 and the bytes divided by 128 KiB. So it adds at most that much to each second, and a busy log is never merged.

## What a restore reads
| option | verdict |
| --- | --- |
| The restore's loops read their chunks from the bucket, by ranges. | That is a request for each shard and second: 11 hours for a day of 16 shards at 30 ms each (extrapolated). |
| They share a cache of whole objects. | They merge shards by age, which only roughly follows the objects, and each replica downloads again. |
| **Download into an ordinary backup's folder, and restore that.** | Chosen. Each object is read once, 16 ahead, and the restore is the old one. It needs room for the host's shards twice. |

The placement must be known before the download, and the same on every host. So it goes by the sizes in the last head from before the point, which no later write changes.
The restore's ID has too few bits to name a point and still tell two restores apart. It only checks the point, and `--point` names it.

## Points and erasures aren't in the streams
The first plan put the snapshot into stream 0's objects, and erasures into every stream's. But a log that is never trimmed needs its objects for ever, and a snapshot can have 400 kB of erasures. A restore to an early point would also read every later head to find the erasures.
So both have their own keys, for one more put a second. A point's time is its writer's clock, since a mistaken trim of an idle log has no later time in the metalog.

A store lists only upward, so keys count down. The newest object, the expired ones and the points before a time are then one request each.

## One answer to every loss
A restore, folders that were put back, a damaged object, an emptied bucket and erasures that the metalog dropped before the copier saw them all do the same: the next *life* begins, with a full copy. Mending each in place would have been five rules.
The lag grows during that copy, and the old life stays until the new one has a whole point older than `keep`.

A restored copy that keeps `[backup]` begins a life in the original's bucket. If the original answered with another, each would expire the other's. So the older cluster stops, and says so. Lives' own objects are never deleted, so that it stays stopped.

## A copier that wakes late
Creating a key once stops a second copier only while that key exists. One that was paused for longer than `keep` would fill expired keys, and mislead the search by halving. So a copier that hasn't written for a while first lists the newest key. One stray object can still land, with old lengths, and the next expiry takes it.

## The client
aws-c-s3 comes from conda-forge as shared libraries with their own OpenSSL. Linked in, every command would load 11 MB, and the binary couldn't be copied alone. As a plugin it costs nothing until a URL needs it, and a build without it differs by one file.
The plugin only signs and sends. The protocol is in the program, where a scripted store tests it. Every put is a single request with a checksum, since objects have about 16 MiB.

A node took 10 s to stop while the store hung (measured), since the library can't cancel a handshake. So a call that is given up owns its bytes, and is left behind.
An untrusted certificate showed as "no answer". I blamed the pauses between retries and shortened them, which cut a wrong clock's report from 11 s to 3 s, but didn't help this. Most likely s2n delays its errors on purpose. So the message names that cause too.

## Where it meets other features
| feature | what happens |
| --- | --- |
| trims | A replica keeps trimmed log for a slow copier for a while. After that the shard jumps to a new base, and the points in between aren't whole. |
| holds | Bases have the held records, so those outlast `keep`. |
| erasures | A restore carries the bucket's like an old folder's, so hosts that read the list at different times still agree on the ID. While the bucket is down the metalog keeps them, and refuses more after 100,000. |
| restores | Erasures of a later life apply to the points that it continues. For those past the restored point they are stranded, and the restore refuses. Their objects aren't swept either, since the erasure's boundary would take records there that it never covered. Fences go on from each life's newest point. |
| upgrades | Copiers use only the messages of single backups, and 0.5.0 ignores their reports. No entry or file of the cluster changes, so it needs no gate. |
| quotas | A point has them. A copier is no tenant. |
| late attempts | A late put finds its key taken, or has the same bytes. A late report names its incarnation. |

## Checks
The random runs crash and pause copiers, run two at once, and have the bucket refuse calls, lose answers and apply changes late. They restore random points, and compare them with the true log.
Of the first 3,200 seeds, five failed, all through faults of the test: it left a slow bucket slow, and took a late append for unswept data (simulated). The next 4,000 passed.
Twelve rules were taken out in turn. The tests noticed six. The other six each got a story, which fails without its rule.

A model that wrote none of it followed the manual on three hosts, and made about 150 restores amid erasures, kills and damage. No erased data came back. It found that a damaged page of erasures went unnoticed until the next sweep, while every restore was refused. So the upkeep now reads the unswept pages too.

A second model followed the runbook against SeaweedFS, with restores to several points across two histories, and brought no erased data back. The objects' fuzzer then ran a million inputs with no find.

## Figures
These are measured on a quiet machine of 32 cores. A SeaweedFS on loopback had four of them, and kept its data in memory. The cluster and the load shared the other 28.

```sh
bench/machine/backup.py cost disaster --store-cores 4 --up "--cores 24" --bench "--threads 8 --trim 3 --functions 16000"
```

| what | result |
| --- | --- |
| Lost with the whole cluster, at 100,000 steps a second with holds, trims and erasures, and a storage node killed 2 s before | At most 2.15 and 2.19 s, in two runs. The 139,001 and 136,250 records that were compared were equal. |
| The peak without the backup | 938,000, 1,008,000 and 1,021,000 steps a second, with an append p99 of 16 to 17 ms |
| With it, by turns | 870,000, 878,000 and 913,000, which is 0.87 times, with 17 to 20 ms. The worst lags were 9.4, 6.3 and 1.5 s. |
| The same after the changes below, in five turns on a noisier host | 883,000 to 995,000 without and 723,000 to 882,000 with: 0.87 times by the medians, and 0.75 to 0.97 by pairs. The lag stayed within 2.4 s. The load now began only after the first copy. |
| An idle cluster | 0.1% of a core on each storage node, and no write (the latter simulated) |

## Where the time goes
At the peak 26 of the 28 cores are busy, so the backup costs what it computes. One run gave these µs for a step, from the threads' shares:

| threads | without | with | what they do for the backup |
| --- | --- | --- | --- |
| jobs | 0.7 | 2.1 | MD5, the tags' hashes, and five copies of each byte |
| storage loops | 6.0 | 6.9 | They copy batches out of cold memory. |
| the copiers' loops | | 0.4 | They wake for each cut, and copy each batch twice. |
| the S3 library | | 0.35 | It copies and sends. |
| engines | 4.1 | 4.4 | Nothing. They only share caches and cores' siblings with the rest, the store included. |

The limit is one checksum and one send of a step's 345 bytes: 0.5 µs for MD5 at 710 MB/s, and about 0.2 for the send. The store used 3.8 of its 4 cores. The long lags most likely came from a load that began before the first copy was whole.

An object is now encoded in one pass, and its filter takes only the tags' cheap hash. MD5 stays, at about two fifths of what is left. SeaweedFS 4.18 stored an object with a wrong CRC32, CRC32C, CRC64, SHA-1 or SHA-256, signed or not, and refused only a wrong MD5 (measured). A damaged put would otherwise show only at a restore.

**The aim of a tenth was still missed, and those two changes showed no gain.** I expected 0.5 µs a step from them. But in the second set the machine's cores waited 70 s for their host, against 10 s in the first, and the runs spread by more than that gain. What stands in the way is MD5, the copies between the storage loop and the socket, and a store on the same machine. A store on another machine wasn't tried.

## A CRC in place of MD5
SeaweedFS ignores a CRC in a header, but refuses a wrong one in the trailer of an `aws-chunked` body (measured). Other stores may ignore or misread that. So before its first put of 1 MiB, each process tries a wrong CRC, a right one and a repeat, and reads the object back. Unless all four go as they should, it stays with MD5.

| change | gain in µs a step, from one profile each on two busy cores |
| --- | --- |
| CRC32C in a trailer | 0.5. It costs the store a tenth more CPU, by 60 puts of 16 MiB. |
| The library reads the caller's bytes, which a call that gives up takes back. | 0.15 |
| A stream encodes into its last object's memory, and doesn't zero it. | 0.05 |

The quiet machine then ran the old and the new build by turns, with the command above and `--seconds 12`. The host was disturbed during the first four pairs, and the runs without the backup show it.

| build | thousand steps a second without and with the backup, in the order of each build's runs | ratios |
| --- | --- | --- |
| old | 593 and 881; 633 and 528; 989 and 885 | 1.48, 0.83, 0.89 |
| new | 666 and 533; 641 and 593; 928 and 921; 986 and 899; 938 and 931; 999 and 957 | 0.80, 0.93, 0.99, 0.91, 0.99, 0.96 |

**The aim is met: the median of the new pairs is 0.94** (measured). One disturbed pair missed it, and the old build's range is too wide to give the gain exactly. In the quiet runs the backup added 0.7 to 2.2 µs to the servers' CPU for a step, against 2.8 in the old build's one. The lag stayed within 2.1 s, so the store kept up.

What is left is mostly copying: two copies in the storage loop, up to four in the copier's connection, and one in the library. Smaller pulls would spare some, but a shard has only one under way, and might then fall behind. That wasn't tried.

## Left to do
- Compression, which needs a new version of the objects.
- No test has used AWS itself, or any credentials but static keys.

## The rules in detail, as of 0.6.0

- There is a stream for each storage loop, up to 64. That loop's node runs it, or another while that node has no primaries.
- A stream's object is created once, after the one before it. Of two copiers, one finds its key taken, and waits until the other is silent.
- A *base* is a shard's markers and held file. It enters a head only after a fence, so it fits every point from that head on. Bases are renewed once trims have freed a sixteenth of the log, and more than they cost.
- Once a restore would read 100,000 small objects of a stream, the log is copied again with the bases, into large ones.
- A point is *whole* if each stream has bases from before it, and the log from those to its lengths with no gap.
- No object or point is written before the bucket's pages list every erasure that it may reflect. A restore applies all that they list. The leader counts the pages like a storage loop, so it neither ends `erase --wait` nor drops an erasure before they have it.
- An object changes only when a sweep redacts it, under `If-Match`. An erasure of a later life is swept only from objects of its own history.
- What the newest whole point from before `keep` doesn't need is deleted. Age is the cluster's served time, so neither a wrong clock nor an outage deletes anything.
- A *life* is one unbroken backup. A restore, a log that has gone back, a lost object or missed erasures begin the next, with a full copy. A cluster that finds the life of a later restore stops.

- **Credentials** come from AWS's usual places, such as an instance's role. On a host, you can put `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` into `/etc/default/metalog`, with mode 600. They must allow listing, getting, putting and deleting, also of versions if the bucket keeps those.
  `AWS_REGION`, `AWS_ENDPOINT_URL` and `AWS_CA_BUNDLE` count too. The store must obey `If-None-Match` and `If-Match`, and the backup refuses one that doesn't. It has been tested with SeaweedFS and static keys, and not with AWS itself.
- **The bucket** holds about one replica and what was appended within `keep`, in up to twice that time. Metalog doesn't encrypt it. Give it no rule that expires current objects, and no object lock. Each storage loop puts about one object a second, and none while the log is idle.
- **If the bucket is down,** `status` names the cause, and [an alert](../docs/monitoring.md#alerts) follows. Nothing expires meanwhile. The backup then catches up, but has no points from that time. If it finds an object lost or damaged, it copies the cluster anew.
- **Erasures** apply to every point, so `erase --wait` also waits until the bucket lists the erasure. A daily sweep then takes the bytes out, and `backup.sweep` sets another interval. After a restore to an early point, the later points of the old history keep the bytes until they expire, and are refused.
