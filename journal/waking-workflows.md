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
