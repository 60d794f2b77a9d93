# An ID that a caller chose counts for a day

## The problem
A request ID lasted as long as its record, and two minutes more. Keys and checkpoints give their records up all the time, so the retention and the traffic decided whether a repeat counted twice.
Three cases showed it on real processes: a delivery of 5 made a stock of 10, 10,500 deposits made a balance of 10,501, and a workflow whose ID was used again gave a bank the old key, which dropped its charge.

Each had been left open with a proof that remembering every ID for ever takes unbounded space. The proofs hold, but they answer the wrong question. An ID need only outlast its sender's retries, and the keys of outside systems. A day does that.

## The rule
A shard remembers the ID of each signal, each key's operation, and each start without a key of its own. For `retention.chosen_ids`, it refuses another record with that tag and ID.

Each such ID is a marker of about 30 bytes, in a space of the index that only age empties. The index writes it in a batch with its next checkpoint, and a merge drops it once it is old enough. So nothing has to happen when the record is given up.

## Options

| option | verdict |
| --- | --- |
| The first use appends an empty record to a held tag, whose number dates the call. | Built as a prototype in Python. The three cases passed. It took about 120 bytes an ID, and an `apply` took 2.4 ms in place of 1.5. Each SDK needs it, tokens need rights to that tag, and a plain append bypasses it. |
| Whoever gives records up first appends their IDs to a second held tag. | Rejected on paper. A full disk then either blocks the release or loses the IDs. Every new operation needs a read of that tag, and every run one for each signal. The tag must be released by someone after its workflow or key has gone, and be erased with it. |
| The held file keeps the IDs of what a tag gives up. | Rejected on paper. A pass would have to read records that it now skips, and needs room at the moment when a release is meant to make some. It covers neither an ended workflow nor a forgotten one. |
| Keys give up only records that are a day old. | A counter filled a quota of 2 MiB after 11,777 operations when [that was tried](bugs/state/kept-key-counts-a-repeat-after-a-trim.md). |
| Markers in the shard's own space, under derived keys. | Rejected on paper. A forgetting drops whole parts of the index unread, and could no longer do so. The parts' counts wouldn't tell when a rewrite pays. |
| **Markers in a space of their own.** | Chosen. The index needed no change, since it takes an ID for a tag that is forgotten by age. It covers every SDK, old ones too, and HTTP. |

New replicas and backups already copy markers. A page now merges both spaces, and 52 bits of an ID's key say which space it belongs to. That leaves 76 bits of hash. So with 10^8 IDs on a shard, a new one is refused once in 10^15, and one tag in 4 × 10^15 has its marker filed wrongly by a rebuild (calculated).

The age needs no new entry in the metalog, whose ticks already date the records by the time for which the cluster has served. Only a lower bound is promised, so replicas needn't agree on the moment.

## How it meets the other features

| feature | what happens |
| --- | --- |
| trims and releases | They take the record and leave the marker. A repeat fails with `trimmed`, as within the window, and the SDKs already took that for a repeated signal. |
| full disks | A release writes nothing for the IDs. A full loop takes a checkpoint as they expire, so that merges can drop them. |
| forgettings | The marker stays. A start then fails with `trimmed`, and says to give a `key`. A signal fails with `id_reused`: it may be meant for a new workflow, and `trimmed` would tell its sender that it had arrived. |
| erasures | The marker has a hash and a number, and no data. An erased input has lost its `key`, so a replica that indexes it later [counts it for every key](bugs/workflows/refilled-disk-forgets-an-erased-starts-key.md). |
| restores | A backup has the markers of exactly the records up to its cut. So a lost operation can be made again, and a kept one can't. |
| upgrades | Records count from the finalizing on. An older release would take the markers for tags'. |
| quotas | Markers don't count, as those of tags don't. A tenant's rate bounds them. |
| tokens' rights | None is needed, since the shard does it all. |
| late attempts | Their dates refuse them as before. An ID that an SDK draws has the prefix `$drawn/` and gets no marker, since only its own call can repeat it. |

A start with a key of its own gets no marker. With the same key its steps have the same keys, and with another it is new work.

## Steps' keys in two clusters
A step's key was a hash of the workflow's ID and the step's name. So a payment service dropped a charge if staging shared its account, or if a cluster was founded again.

Now a cluster has a name, which is the hash of its founding. Whoever starts a workflow puts it in front of the input's `key`.

- The cluster's ID wouldn't do, since a cluster that is founded again from the same file has the same one.
- A new field would need a new format of histories, and then no SDK of 0.5.0 could run a new workflow. Every SDK since 0.4.0 honours `key`.
- If each run mixed the name in, twins with an old and a new SDK would give one step two keys.
- A cluster that is upgraded gets no name. A restore could lose a workflow from before the upgrade, and starting it again must give the same keys.

The name comes with a connection's greeting, ahead of the date that a start needs anyway. A child inherits only the name, unless its parent has a key of its own. So after a restore it has the same keys whoever starts it.

## Appends over HTTP without a date
The engine must answer a late attempt and a new call alike, but the common answer can be a question. An undated append now gets the oldest date. If its tag may have lost a record, the answer is a 307 to the same URL with `since`, which only a caller that still waits can follow.
The same holds for a `put`. An append with a condition on a record is spared, since that can't hold twice. So are signals, starts and operations, whose IDs now last a day.

## A repeat whose condition fails
A further tag's hold can keep a record after its home tag has dropped the ID. [Two earlier fixes](bugs/records/repeat-kept-by-a-further-tag-is-told-conflict.md) sent the record's links to find that out, and bred four bugs.
A prototype read the further tags at the number of the home tag's last record. That misses a booking which any later record follows, and waited for a dead shard until its timeout.

Now the engine asks each further tag's primary, with the home tag and the ID and no data. It first returns its credit. After a second without an answer it says `conflict`, with the outcome `unknown`.

## Whether a trimmed tag was a workflow's
Two answers depend on that: whether a plain signal comes too late, and whether `context.start` may say that the ID had run. An input left a marker for it, but only in a cluster that had never forgotten a tag.
Now every input and every result does. Where a forgetting has taken even that, `context.start` raises `StartInDoubt`. Making it exact [was tried, and gave wrong answers](bugs/workflows/inner-start-after-a-forgetting-does-nothing.md).

## The rules in detail, as of 0.6.0

The ID of a signal, a key's operation or a start [counts for a day](../docs/promises.md#ids-that-callers-choose). `src/common/wire/chosen_ids.cc` says which records have such an ID.

- When a replica settles such a record, it indexes a hash of the tag and the ID as a marker, in a space of the index that no trim or forgetting reaches.
- The primary looks there for an ID that no kept record has.
- Each replica lets merges drop the markers that are old enough, by the metalog's count of the time for which the cluster has served.
- New replicas and backups get them in the same pages as the tags' markers. A fixed part of the key tells the two apart.
