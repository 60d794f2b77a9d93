# Waking workflows

Figures are measured with `bench/machine/wake.py`, on a 32-core VM that ran nothing else. An option without one was weighed on paper.

## The problem
A wait held its process, nothing ran a crashed workflow again, and a waiting, a failing and a dead workflow had the same history. A user who
wanted more had to follow the whole log. A call too many is harmless, since runs agree. A missed one strands a workflow for good.

## How a dispatcher hears of a signal
The signal and the word to the dispatcher must be one append, also from `curl`.

| option | verdict |
| --- | --- |
| scan the log, with a filter in the replicas | They would still read every record, and a scan can't be held against trims. |
| the engine adds a further tag | The first plan. Readers would see a tag that nobody wrote, a retry across the upgrade would have other content, a record with 31 tags has no room, and a tag on another shard costs a second cut. |
| the home shard adds a posting, under a tag whose home is that shard | Chosen. The record is unchanged, and reading, blocking, holding, backing up and erasing all work as for any tag. It is one condition in `Ledger::note_record`. |

Other appends pay three comparisons of their ID's first bytes, which wasn't measured. The choice goes by the ID alone. Going by the configured prefixes would lose the
starts that reach a node before its configuration does.

## What the state is
At first the function's answer was to say what the workflow waits for, and the dispatcher was to record that. But then a signal can fall between the run's last read and that
record, and the dispatcher has to write for every call. Now the run appends its own suspension, conditional on the last record that it read, and that is a note too. A workflow's
state is its last note, and a dispatcher that has no failures writes nothing but beats and tables.

That makes the state a function of the log, so two dispatchers for one partition agree, and ownership needs no fencing. It also lets a table be saved while it changes:
applying notes twice does no harm.

| where waiting workflows are | verdict |
| --- | --- |
| only in the log, with timers in a tag for each minute | No memory at all. But a dispatcher couldn't tell a signal for an ended or undispatched workflow from a real one, a stale timer would cost a call, and listing would read every workflow. |
| a table in memory, saved now and then | Chosen. A million are listed in 2 to 3 s, and taken over in under 1 s. |

With 45-byte IDs and a timer each, entries aligned to 8 bytes took 86 bytes, and the process grew by 102 to 104. Packed, they take 81, and it grows by 97 to 99.
A `malloc` for each would have taken about 106 (computed).

## The first hold
Nobody holds the notes until a dispatcher has run, so a trim can take a start. Holding them with every start would have put a second hold into the
primary's judge. Instead a dispatcher that finds no table looks through the held tags. The first draft did that only after a read had said `trimmed`, but after `trim --forget`
no read says so. Now every founding does it, so the path is always in use.

## Who has which partition
Beats are counted, not timed: a member is gone once another has had five since its last. With a timeout, the first beat after an outage of the log would make all the
others look dead, and every table would be loaded twice. The price is that an idle cluster with functions appends two records a second for each dispatcher.
That took its nodes from 0.6 to 2% of a core to 2 to 7%. The first guess was the dispatchers' blocking reads, but letting those wait 20 s and not 1 s saved nothing.

## Calls a second
One thread did it all at first. Half of its time was the kernel's, sending and receiving on loopback, and no part of the rest was above a tenth.

| | calls a second, three runs of starts and of signals | µs a call |
| --- | --- | --- |
| one thread (commit 8366384) | 37,000 to 46,000 | 21 to 27 |
| two more threads for HTTP | 75,000 to 82,000 | 6 to 8 in the dispatcher, and 22 to 25 in those two |

A later run of the second, on another such VM, gave 65,000 to 74,000. The hop between threads doesn't show in a signal's delay, which is 1.6 to 1.8 ms in both. On four cores that the whole cluster shared, the threads lost: 11,000 against 14,000 to 21,000, from
single runs beside other work. Several workflows in one call would save more, but one slow run would then hold up the others' answers, and platforms scale by requests.

## The checker
The random test passed its first run, so eight bugs were planted. It caught seven, within 19 seeds: a suspension that doesn't end its call, an answer that is believed without a note,
a retry's timer lost in a saved table, a table that claims one record more than it has, a row skipped between pieces, no search of the held tags, and no hold. It missed pieces
without their condition, since twins seldom save at one moment. That has a story now. Without the bugs, 3,600 further seeds pass.

One story changed after it failed. It counts calls, and its function gave up when a shard said `overloaded`, which no real client does. It now backs off, and the count is as strict.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Calls
```
POST /ship HTTP/1.1
Content-Type: application/json
Metalog-Signature: v1=9f2c…

{"id":"shipment/42","attempt":1,"time":1767225600000,"timeout_ms":60000,"prefix":"shipment/"}
```

`prefix` is the longest configured one that the ID has. `time` is an estimate of the log's time: if a timer has ended by it, the run appends a `clock/` record, and goes by that.

| answer | means |
| --- | --- |
| 2xx | The run has appended a new suspension, or the history has a result. If the log shows neither, the call has failed. |
| 410, with `Metalog-Workflow: gone` | The history is trimmed or erased. The dispatcher reads it too: if it is whole, the function uses another cluster, and the call has failed. |
| any other, or none within the timeout | A failure. Its error is the status and the first 1,000 bytes of the body. A redirect isn't followed, and the error names its target. |
| 429 or 503, with `Retry-After` | A failure, and this dispatcher makes no call of that function until then, or for an hour. `metalog workflows retry` ends the pause. |

- Retries go on for ever, after 0.1 s, 0.2 s and so on up to 60 s. A new note ends the wait.
- The first failure after a note is recorded, and attempts 2, 4, 8 and so on. So are up to three between those whose error is new, apart from words with digits.
- A workflow isn't called while a call for it is open. After a timeout or a takeover, two runs may overlap until the older one suspends.
- Each function has its own bound, which the dispatchers divide evenly. A failed call keeps its place for 100 ms, so a function that is down gets few.
- Retries have a queue of their own, which takes turns with the other and gets at most three quarters of the places.
- Calls use HTTP/1.1. A connection takes new calls for a minute, and each new one looks the name up again.

### Lost workflows
A workflow is *lost* once its history is erased or trimmed. An erasure makes no note, so each dispatcher asks its engine for the metalog's newest erasures twice a second.
A lost workflow isn't listed, and stays in the table until its dispatcher has appended these, so a successor can finish the job:

| to | record | why |
| --- | --- | --- |
| its parent | `workflow/lost/ID`, with `child` | It wakes the parent, whose run records the error. The table has the parent from the further tag of the child's start. |
| itself | `result`, with an error | It stops a run that is under way, and ends the hold. |
| the tag of notes | `gone/ID` | It drops the workflow from the table. |

If the start was erased before anyone read it, each live workflow that a tombstone names is told. Two reads by ID show whether there was a start, and so whether to end the hold.

### Partitions
A *partition* is the workflows of one shard. Its dispatcher holds its notes, follows them, and keeps a *table* of those that haven't ended.
Each takes about 38 bytes of memory beside its ID, and a child some 100 more.

| tag under `$workflows/` | has |
| --- | --- |
| `notes/N` | A partition's notes. Those that a saved table reflects are released. |
| `notes/N/table` | Its saved table, in pieces. One is written when the newer notes are as large as it is, and at least 1 MiB, or are 10 minutes old. |
| `dispatchers` | Two *beats* a second from each dispatcher, while any has work. |

The first 16 dispatchers by name share the partitions, or fewer if there are fewer shards or a function's bound is lower. The others stand by. One is dropped when another has
had five beats since its last, or when it says that it is stopping. Its successor reads the saved table and the later notes, and calls whatever isn't waiting.

A beat says which notes and erasures its writer has applied, and when its first timer is due. While no beat is behind or due, nobody beats, and an idle cluster's log doesn't grow.
Each dispatcher then watches the newest note of every partition. So one that has died meanwhile is dropped once it has work.

| race | rule |
| --- | --- |
| Two dispatchers think that a partition is theirs. | Both call. Each piece is conditional on the one before, and an older table is never saved over a newer. |
| The table changes while it is saved. | It names the position at which saving began, and the notes from there on are applied again. |
| A dispatcher falls behind what another has released. | It reads the newer table. |
| A trim takes notes before any dispatcher has held them. | A dispatcher that finds no table, or a gap after it, looks for `workflow/start` in each held tag, or after a checkpoint for a suspension, and calls those workflows. |
| The metalog has compacted erasures that a table missed. | All of its workflows are called. |
| The last function is removed. | An engine that starts without functions takes its name out of the last beat's members. The last to do so releases the tags, apart from holds that are newer than its beat. |
| A dispatcher is cut off from the log. | It makes no new call after 2.5 s. |
