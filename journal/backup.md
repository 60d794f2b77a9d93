# Backups

A cluster could be copied only while stopped, and put back only onto nodes of the same names and number.

## What is copied
| option | verdict |
| --- | --- |
| the records, read through an engine | Request IDs, numbers and times can't be appended back, and a reader can't list markers. |
| each node's files | Three copies, tied to one placement, and segments are recycled under the copy. |
| **each shard, as a new replica pulls it** | Chosen. Both the serving side and the first start after a restore are paths that every rebuild already takes. |

The price is that a backup needs the cluster's secret. Passing pulls through an engine would allow a token, but would put every byte through the engines.

## Which comes first, the cut or the markers
The first design fixed the cut, and then held back all reclaiming with an entry in the metalog. A backup that died would then fill the disks,
unless the entry ran out by a clock, and then it would need a way to fail anyway.

Only the markers need the order. A replica's page shows whatever it has trimmed and forgotten, so it fits any later cut and no earlier one. The log fits any
cut. So the cut is taken last, by a fence, and the metalog has no new rule and needs no model. Keeping the log for a slow backup is then only a
courtesy, which one replica grants in memory and may withdraw.

I first meant to copy a few shards at a time, into large buffers. With a short retention the finished ones would be overtaken while the others
waited. So all shards run at once, and each answer goes straight to its file.

## The rate
Measured with `metalog bench` in a closed loop, with all 7 nodes, the generator and the backup on 3 cores and one disk of a busy VM.

| from each of 3 loops | the main job lost | runs |
| --- | --- | --- |
| 16 MiB/s | 7% to 23%, median 20% | 6 pairs of 3 s |
| **6 MiB/s** | 5.2%, 1.3% and 2.0% | 3 runs, each of 15 pairs of 1 s, with the backup paused in between. Single seconds vary by 13% to 24%. |

I had guessed that a byte costs a storage loop 1 ns. In the runs at 16 MiB/s it was about 5, probably because a shard's old batches lie scattered
among other shards'. The backup's own process takes 2.5 ms for a MiB, mostly in the kernel.

A fixed low rate never finishes under a short retention, and wastes a quiet night. So it is eight times as high while few records are appended,
and doubles for a shard that a trim has overtaken. With a retention of 5 s and 114,000 steps a second, a first backup took 24 s, and a second took 15 s
while a storage node and a sequencer were killed (measured once). Many reads with few appends count as quiet, since the metalog doesn't show them.

A second backup of 1.2 GB with nothing new took 0.2 s, from the page cache. Restoring it to three replicas took 4.3 s, and the first start 4.9 s (measured once).

## Restoring
Hosts restore alone, so the entries that follow the cut can't be random. The life's ID is a hash of the cut and the placement. Without that life, the
new membership would stand at an index that the old life also had, and restored storage nodes would follow sequencers that had been left out.

The index could be built by the restore, but that needs a replica without a feed. The first start builds it, as after a lost index. Records age during that start.

## Held records
A second backup goes on in a replica's held file. But a restart cuts that file back to its checkpoint and refills it under the same number,
so a reader could have joined two files, or begun inside a frame. A peer that copies it had the same race. The number now differs in each boot.

## What else touches the folder
The first release locked the folder itself. NFS, SMB and FUSE keep such a lock to one machine, so two hosts with the same nightly job both ran. Each then deleted the pieces that
its own manifest lacked. Both reported success, and the folder couldn't be restored.

| option | verdict |
| --- | --- |
| lock a file | Kept, for a clear refusal. Alone it isn't safe: mounts with `nolock` ignore it, and a server takes it back from a host that pauses for longer than its lease. |
| delete only pieces older than some hours | Safety would rest on clocks, and erased data would stay. |
| **a claim that the newcomer deletes, and that a manifest is renamed from** | Chosen. The file server's own rename decides, so a backup that has been replaced can't commit. It costs one empty file for each manifest. |
| a shared lock for restores | A backup that hangs would keep a restore waiting, and a copy made by `cp -al` shares the lock's file. A reader that is overtaken only has to say so. |

A test pauses one backup before each of its calls to the folder, while a second takes one to seven of its steps. The finished backup must stay whole, and one of the two must succeed.

The names `draft`, `draft.new` and `manifest.new` could be a user's files, and were overwritten. All but `manifest` now have `metalog` in them, and a foreign `manifest` is refused.

## Numbers of erasures after a restore
Each piece notes how many erasures it reflects. One written after the cut noted erasures that a restore takes back. The restored cluster gave that number to another tag, and the next
backup passed the piece over, so the erased data came back with a later restore. A manifest now vouches for no more than its own state has.

That doesn't mend a folder which has already been passed over, and nothing in it shows whether it was. So the format's version rose: of a version 1 folder, the next backup checks
every piece again, and a restore purges at its first start.

## The data that a restore sets aside
`erase --wait` said that no disk had the data, while each node kept its old folder in `replaced-N`.

| option | verdict |
| --- | --- |
| delete those folders at the first erasure | They have the only copy of what was acknowledged after the backup. |
| purge them too | They may be of another cluster or an older format, or damaged, which is often why there was a restore. A refusal would still be needed for those. |
| hold back the node's count of purges | Erasures would never be compacted, and after 100,000 all would be refused. A wait would hang with no reason given. |
| **refuse to call it purged, and name the node** | Chosen. The error is `unavailable`, which every client already retries until its timeout, so deleting the folder ends a wait that is under way. |

We looked for every other place where a node writes a user's bytes. Segments, drafts, held files and a sweep's unfinished file are purged. The index, the metalog and dispatchers'
tables have only tags, IDs and their hashes. A node doesn't start beside an unfinished restore. That left the engine's own log, which quoted a failing function's answer.

## A full disk
Pieces went only when a backup finished, so one that had filled the disk kept all later ones from finishing, even after a trim. Dropping its work at once would throw away a first backup of
terabytes that only needs a larger disk. So the next one goes on from it, and drops it only if it finds no room either. Pieces that no manifest names go at each start, and each saving of the
unfinished manifest frees what that has dropped.

## Checks
Each of 14 rules was taken out in turn. The stories noticed 13 at once. The last, the boot in a held file's number, hid behind a change of the
source, and its story now has only one.

Some 6,000 random runs showed no fault of a backup or a restore. Two showed faults of the test's own model. About one in 150 shows one of holds: if a forgetting is ordered
between a hold's ruling and its cut, while another record of the tag is on its way, the forgotten tag may read as `trimmed`. The cluster that was copied says the same (seed 213).

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Invariants
- The folder has only ordered batches: a replica has settled them, and the backup's own state has ordered them.
- The cut is from a fence that was asked for after the last page of markers. So it has every trim and forgetting that they show,
  and every append that was acknowledged before the backup began.
- A manifest names only durable pieces, and is replaced in one step. Pieces are deleted only after that.
- A piece never says that it reflects an erasure later than its manifest's state, because a restore gives those erasures' numbers out again.
- A folder is added to only if the cluster's incarnations reach its manifest's. Replicas answer only a backup of their own incarnation.
- A backup writes nothing to the metalog. No node knows of it two seconds after its last request.

### Taking one
The backup follows the metalog as an engine does, and pulls all shards at once, from followers first. After each answer it leaves that
storage loop alone for a while, to keep to the rate.

| what happens | what follows |
| --- | --- |
| a replica is silent, or lags | The next replica is asked, and the copying of markers begins again. |
| a trim passes what the backup has yet to copy | The replica that it asks keeps that part, until its disk is full or its log has grown by an eighth (at least 128 MiB). |
| the part is deleted all the same | The shard gets new markers, for the new base, and twice the rate. The cut is void, and a later one is taken. Other shards keep what they have. |
| most of a shard's copy is trimmed | It gets new markers too, and the pieces below the new base go. If the same boot of the same replica still has the same held file, only its new end is copied. |
| the backup is interrupted | The next goes on from the unfinished manifest, which is saved every few seconds with the state of a fresh fence. |
| an earlier piece is damaged | The shard is copied again from there. |
| the folder has no room | It fails. If it had gone on from an unfinished backup, it first drops that one and begins again from the finished one. |

### Sharing the folder
A lock on a file tells a second backup that the folder is in use. Safety doesn't rest on it, since a network file system may ignore
locks, or take one from a host that has paused.

- A backup first makes a *claim*, an empty file, and deletes all other claims. Only then does it read the manifests, and ask for a fence.
- It writes a manifest into its claim, makes its next claim, and renames the first. So once it has lost its claim, it changes no manifest.
- It deletes a piece only if neither manifest names it, and if its claim was still there after it had listed that piece.
- A restore takes no lock. If a piece is missing and the manifest has changed, it says that a newer backup has replaced this one.

## The rules in detail, as of 0.6.0

A network file system may ignore locks, so the right to change the folder is a *ticket* file, and each backup first deletes all other tickets. It writes each manifest by renaming its ticket, which fails once another backup has deleted that.

A restore verifies every checksum, and adds entries to the metalog's snapshot: a new incarnation, the new members, and a thousand empty epochs for each shard. Those epochs kill whatever a left-out host wrote after its last saved anchor. The entries depend only on the backup, the
configuration and the restore's ID, so the hosts needn't talk to each other. The same storage nodes get the shards that they had, and others get them by size, largest first. Each loop writes its shards merged by age, so that trims free whole segments.
The rest is an ordinary start, in which the replicas index their logs.

Both join the cluster as a node does, so they need the secret and not a token. In place of `--config`, give `--dir`, or `--endpoint` with `--secret-file`. `erase --wait` waits for neither.

A single backup is the log exactly as it was at one moment during the command. Run it again on the same folder, and it copies only what is new.

- The folder is about the size of one replica. Only one backup at a time can use it.
- It keeps only the newest backup. To keep an older one, copy the folder between backups: `flock FOLDER/metalog.lock cp -al FOLDER COPY`.
- A backup carries on through failovers and trims. If it is interrupted or fills its disk, the previous backup stays whole, and the next run continues the work.
- Each run verifies the folder's files and replaces damaged ones. `--quick` checks only their sizes.
- It reads three times as fast as the log grows, and at least 6 MiB a second from each storage loop. It goes faster while the log is quiet or trims outrun it. `--rate` sets a fixed limit.
- If [erasures](../docs/lifetime.md#erasing-a-tag) never let up, they wait for up to 5 s while the backup ends. A backup that needs longer fails, unless `--pause-erasures SECONDS` allows it.
