# Shared state, queues and locks

## The problem
The manual's recipe for shared state was to read, decide and append with `if_last`. With 64 writers on one counter it made 150 to 270 updates a second, with a p99 of over a second,
and a queue that was built the same way got no faster with more consumers. [The protocol's page](../docs/protocol/objects.md) has what was built.

## Options for a busy key
These are measured, with Python prototypes and 64 writers, on three cores of a busy machine. Trust only the ratios.

| method | updates a second | worst p99 |
| --- | --- | --- |
| Each writer compares and appends. | 160 to 200 | 1.9 s |
| Writers append intents, and two processes fold them. | 16,500 to 17,400 | 9 ms |
| Each of the 64 folds them. | 4,700 to 5,300 | 30 ms |
| One combiner puts all waiting operations in one conditional batch. | 16,600 | 12 ms |
| Three combiners compete. | 4,900 to 7,300 | 53 ms |
| Sixteen compete. | 840 to 1,500 | 700 ms |

Combining is as fast as folding. Folding would make every past answer depend on today's reducer, and every reader need that code. So whole states are stored, the engine combines, and engines that collide forward to one of them.
The engine runs no user's code, so a caller runs the reducer for the others. The prototypes had no such round trip, which is one reason why the product is slower than they were.

## Decisions while building
- **Calls reach the HTTP handlers through the binary protocol.** The logic then exists once, rights are checked as for any client, and each SDK has only the turn.
- **A commit needs no memory of its turn.** It names the records that it was made of. Otherwise an HTTP caller behind a load balancer would never get one through, and nor would a slow reducer.
- **IDs are searched before the reducer runs.** The first plan looked only after the log had said `id_reused`. But a repeat of "take the last one" fails in the reducer, and never gets that far. The search costs a read for each operation.
- **Each round reads the key again.** A cached state would hide an erasure, and let a reducer fail on a stale state. The read runs beside the searches, so it adds no round trip.
- **Others' operations run under a time limit,** in a thread in Python and under a script's timeout in Node. The lapse of a turn frees only the waiters: its holder would have hung on an operation that wasn't its own. One that kills the process still takes the holder with it.
- **A failure isn't recorded, so it must be fenced.** A lapsed turn's holder could commit the same operation on a later state. So a failure outside a reserved turn rewrites the key. A stray attempt could do the same, so after a lost attempt the SDKs report an unknown outcome.
  A workflow's twin could too, so `context.apply` doesn't take a reducer's `TerminalError` as an outcome. Recording failures would have closed all three, but then a mended reducer could never be retried with the same ID.
- **A claim is an append with no condition.** An optimistic transaction could otherwise lose to a busy key for ever.
- **A round waits briefly for the callers that the last one answered.** In the simulator, 32 consumers then do 26 times the jobs of one, and 18 times without it.
  The wait was at most 2 ms, and is now as long as the round, up to 5 ms. That is reasoned from 64 writers taking four times as long as one. On busy cores it made no difference that could be measured.
- **When to release a key's history** was first left to chance, in proportion to the bytes written, since no engine knows what others wrote. That gave no bound, and could release a tiny key's records while a workflow's step still needed them. Now each value's ID carries the count.
- **A cancelled `take` is withdrawn from the engine.** At first the client only forgot it, as it does a blocking read. The engine then gave it the next job.
- **Delayed jobs have a lane of their own.** With one cursor, 4,096 reminders for tomorrow stopped the whole queue until then. Both lanes read one tag, so one ID is one job, but each item is read twice and a long delay keeps the items behind it.
  A further tag for the delayed ones lost them at the next trim, since an append holds only its home tag. The simulator found that at its first seed.
- **The logic is written as coroutines.** g++ 12 has known bugs with temporaries inside `co_await`, so each has a statement of its own. Clang 14 can't compile inline ones with `-fsanitize=function`.

## What is left as it is
- Only the oldest 1,024 delayed jobs are looked at, so many long delays can hold up a short one. A tag for each span of time would lift that.
- Aborting an offer takes the right to append to its home. The engine could use its own rights, but then a forged offer would make it write to another tenant's tag.
- Only one token's operations are combined. Mixing tokens would show one tenant's operations to another.

## Figures
All are measured on four cores of a machine whose load was two to four times its cores, with callers and servers on the same four. They show ratios at best.

| `bench/objects/run.py --seconds 2`, one run, a blocking Python process for each caller | a second | p99 |
| --- | --- | --- |
| the old recipe, 64 writers, 3 engines | 270 | 1,109 ms |
| one key, 1 writer | 466 | 8 ms |
| one key, 64 writers, 1 or 3 engines | 2,738 or 2,649 | 75 ms |
| 100,000 keys, 64 writers on 1 engine, or 192 on 3 | 3,158 or 1,916 | 68 or 582 ms |
| a queue, 1 consumer | 349 | 10 ms |
| a queue, 32 consumers, 1 engine | 3,160 | 34 ms |
| transfers among 1,000 keys, 32 writers | 1,883 | 42 ms |

The targets were 8,000 updates or 25 times the recipe, 15 times one consumer, and 2,000 transfers. This run misses all three. A call costs its Python process at least 150 µs, so the four cores are the likely limit, which a quiet machine must confirm.

| `bench/peers/workflows.py --keys N --in-flight 64`, one copy each, three runs of 4 s by turns | Metalog | Restate 1.8 |
| --- | --- | --- |
| updates a second of one key | 4,302 to 5,570 | 78 to 82 |
| of 10,000 keys | 4,827 to 4,981 | 749 to 832 |
| the servers' CPU for an update, with one key and with 10,000 | 54 µs, 112 µs | 4,680 µs, 1,360 µs |

After a million updates and a trim, a key kept one record of 83 bytes.

## Checks
Spin searches 1.4 million states of three competing writers, and finds a breach when any of four rules is removed. The checker of real processes must catch 13 kinds of planted breach in each run's own calls.

Two bugs were planted in the product, and the simulator's 12 usual seeds caught neither. Leaving out the fence needs an engine to freeze within one millisecond of a commit, so a story now freezes one at every step.
Reading several keys without a common snapshot went unnoticed too, probably because an engine gives one fence to all the reads of a turn. A story now delays one key's read, and catches it.

## What a second reader found
- **Erasing a busy key's tag did nothing.** An erasure ends at the tail that it first reads, and a writer that had read the state before then copies it into a later record. Three remedies were weighed, and only the last was built.
  The log could refuse a condition that names an erased record, but the copy usually lands before the erasure is ordered. Readers could follow a state's descent, but that hides the copy and leaves it on disk.
  So the key is cleared by an operation of its own, and then erased up to there. That operation has an ID, or a late attempt would wipe newer state. A plain erasure can't do this for its caller, since the admin right includes no right to append.
- **A caller could get the refusal of another's operation.** The engine took a commit with one operation to be the committer's own, which is wrong if that one had failed. The turn now says whether it was shared.
- **A repeat whose record was erased was told `not_applied`.** The log says that of the repeat's append, but the operation did count. Its outcome is now unknown.
- **Python kept all locks' open blocks on one stack for each thread.** A generator's block then stopped another lock's renewals, or, if another thread left it, renewed its own for ever. Each lock now keeps its own.
- **TypeScript rounded Python's large numbers,** in states and in the operations that it ran for others, and wrote them back. It now refuses to write any number past 2^53. Reading one still rounds it.

## Erasures that no writer can undo
A plain erasure of a busy key still said that it had succeeded. Its offers were at risk too: with an open offer erased, its mark would have committed the next one.

| option | why not |
| --- | --- |
| The engine clears the key for the caller, and erases further than `upto`. | A late attempt would wipe newer state, the wait for the purge would need a second number, and the admin right would become a right to append. |
| The primary refuses if a state lies past `upto`. | It misses the copy that lands just afterwards, and storage would have to know of keys. |
| Each state names its first ancestor, and readers check that against the erasures. | It hides the copy and leaves it on disk. |
| **The engine reads the last record that an erasure covers, and refuses unless the key was cleared there.** | Chosen. It costs each erasure one read. That record never changes, so there is no race, and an idle key is treated like a busy one. |

A release and a trim can take an open offer too, so an offer now names its mark. A tombstone has no ID, so one still passed for any mark: a key in a frozen transaction was released and trimmed, got a second offer
for the same home, and that home was then erased. Now the frozen transaction is fenced before the second offer is made. That costs a read for each key that is newer than the home, and an append for each new key.
Always fencing the home first would have cost every transaction an append. Settling the other keys when the home is erased would need rights to them.

`context.apply` used to fail for ever once its ID's record was gone. Applying it again could count it twice, or bring erased data back, so it now ends with a `TerminalError`.
A job whose taker had left during the append lost an attempt, and with `attempts=1` became a dead letter that nobody had seen. Engines now give such jobs back. Deliveries and attempts are counted apart, so that no receipt is ever given twice.

## The rules in detail, as of 0.6.0

After losing a race, an engine forwards the calls of that key, or of a queue, for ten seconds to one of the configuration's engines, chosen by a hash of the name. That is only for speed.

Their reducers are built in. One round reads the value, runs all waiting calls, and appends the result once.
Each token has its own rounds. Those that have lost a race try again one at a time, renewals first.

Producers append jobs to `NAME/$items`. The queue's value has a cursor into that tag, and the jobs below the cursor that aren't done. Older items are released.
Jobs with and without a delay have a cursor each, which is called a *lane*. The lanes of a round share the pages that they read. A lane that is full of long delays splits, and hands the shorter ones to a new lane.
A lane that is full *parks* jobs that await a retry. It appends a list of them to the items, and keeps one entry for all, until the first is due or one is acknowledged. The list has none of their data, and follows them, so it needs no hold or erasure of its own.

An engine measures the queues that it has served, with its own rights, for the metrics: up to 1,000 for each tenant, and 10,000 in all. The configuration's first three engines also look among the held tags for queues with jobs, at their start and ten minutes after each search. They list about 256 tags a second, so among many held tags a queue that nobody uses is found late.
If a queue's value is deleted, the cursor begins again at its record's number. The log can't tell that from any other trimmed record's. So an engine that releases a tag first reads its last record, and if that is a queue's value, appends a note with its number to the items. A round that finds no value looks for the newest note. A full disk takes no note, so there the engine gives up the items below that number instead.
A note may be missing, so each engine also remembers the last value that it saw. One that measures a deleted queue releases the items below that number for all. So a round that finds the value lost, and items that no note or memory accounts for, first waits for a measurement's time.
A queue's value is always written with a hold, or its loss would delete the jobs that were put since a release. So a round that no call has asked for, as at the end of a lease, writes nothing if the tag isn't held.

A job that has used up its attempts is copied to the dead letters beside the rounds, so a full or unreachable tag stops no other job. If there is no room, it moves once to the end of the items, so that trims can pass it.

A lock's value has its holder and a line of waiters. In a new cluster, its fencing number is the sequence number of the record that granted it.
Once all sequencers have restarted, the log may have gone back. The leader then raises an offset in the metalog, so that the next fence is at least twice the Unix time in microseconds. A fence is then the tail before its record plus that offset.
Each place in the line has a ticket, which its engine remembers. So a waiter gets its place back if an earlier attempt of its call has left the line, and only the 128 lowest tickets need to be in the value.
The lock is promised to the first waiter for a second. After three such promises have lapsed in a row, the line is emptied for a second, and only the waiters that are alive return to it.

[Late attempts](../docs/protocol/late-calls.md) have a page of their own.

A deleted queue delivers only the jobs that were put after it was last used. The end of a lease before the release counts as a use, and one at just that moment may undo the release. Release its `$items` too, to delete all its jobs. If a disk is full, the release gives up the earlier jobs at once, so that a later use no longer saves them.
