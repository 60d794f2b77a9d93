# No second record, whatever is trimmed

## The problem
An engine was paused for longer than the retention. Its callers gave up on it and were acknowledged by another engine. When it
woke, 5 of their 10 appends made a second record: the first had been trimmed, and its ID with it.
[The earlier rule](strays-and-trims.md) covered only the copies that one engine sends.

## What dates a call
| option | verdict |
| --- | --- |
| the tail at the call's start; refuse once a trim has passed it | The first guess. It misses a call that was acknowledged as the `duplicate` of an older record: a trim takes that record without reaching the tail, and the stray lands. |
| the newest trim; refuse after any later one | Safe, but retention by size trims ten times a second. Every failover would fail calls, and HTTP callers can't begin again. |
| the trim point; refuse if the tag has lost a record since | The same for a busy tag, and for every tag once there are forgettings. It is kept as the fallback. |
| log something when a duplicate is acknowledged | A write and a cut for each duplicate, and that entry needs a lifetime too. |
| the trim point; refuse if a record from there on has had the ID | chosen |

The index already has a hash of each ID, and drops it only in a merge. It now hears of a trim later: after 15 s, or once the log has
grown by a quarter and by 20,000 records, so a small retention doesn't get a large index. The delay decides only how many appends are
refused. Safety rests on the index's own record of what it may have dropped, which its checkpoints already held. Segments are freed as
soon as before, and an append makes no further lookup unless its date is older than that record.

A replica that copies a peer's markers has none of the peer's trimmed IDs, and says so to its index.

The trim's index in each copy, the status `outdated` and the copies that heed no trim are gone. One case needed more: a stray
`if_last=0` that was refused has no ID in the log to stop it. So each copy also says how far tags were forgotten when it was sent.

## A client that has no fresh date
Three things can't all be had: no second record without a clock, no error for an idle client, and never a further round trip. A
client that sends an old date and loses that attempt looks the same as one that was frozen after its attempt made a record.

| option | verdict |
| --- | --- |
| send the old date, and begin again if it is refused | With forgettings, a new or idle client whose first engine is down gets `trimmed`, where it used to fail over. |
| let the engine date it, and send the call's age with retries | Rests on the client's clock, which stands still in a frozen function. |
| engines push each trim to their clients | A write to every idle connection, and a frozen client reads nothing. |
| ask the engine first | chosen |

Each append's answer brings a date, and a read asks for one in the same write. So only an append that follows a second with no call
pays a round trip, and only to its engine. If that question gets no answer, the outcome is `not_applied`, where it was `unknown`.

## Requests with no date
The engine notes when it learned each trim point, and the driver says when the socket was last seen empty. Both times are from
one monotonic clock, and only their order counts. A wait that returns late can't be told from a pause, so the time is that of the poll
before. Listeners and the HTTP threads have to look now and then for the same reason. The kernel's time of the last
segment (`TCP_INFO`) would need no polling, but Unix sockets lack it, and a later request on the connection moves it.

## A quoted Idempotency-Key
Released versions stored the quotes. The HTTP side could first look that spelling up, but that doubles the latency of every caller who
follows the specification. The primary looks both up instead, for one more probe of the index.

## Found on the way
- The retry of a partly trimmed batch was told `id_reused`, that is, "other content". The checker's own model said the same.
- Answering `overloaded` to every link kept the largest append out for good: its own first links overloaded the shard. The rest of an
  append that has begun is now taken.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Appends
The engine sends the records to the home shard's primary, and waits for the verdict on its claim.

| the primary says | once the claim is ordered | if it dies |
| --- | --- | --- |
| appended | answers, with the number from the cut | sends again |
| duplicate, ID reused | answers after a fence, so a cut-off engine doesn't | sends again |
| conflict | checks, as below | checks, as below |
| overloaded, disk full | refuses at once | |
| trimmed, too old | refuses at once, as `trimmed` | |

It also sends again when the shard gets a new epoch, when its relay changes, and after a timeout,
within a budget.
An engine keeps only the last few cuts' numbers. If a claim comes later than that, it sends again and takes the number from the
duplicate answer. It doesn't call that a duplicate, unless a trim may have taken its own record meanwhile.

**Conflicts.** The primary may have judged by an entry that then died. So the engine reads the tag's last
record and the request ID at one strong snapshot. If the ID is there, or the last record is `if_last` after all,
it sends the append again. Otherwise it answers `conflict` with that record's number. If that is below
`if_last`, as after a forgetting, the primary must have found the same in an ordered log: an earlier copy of the
append could be pending there.

An `if_last` beyond the engine's tail waits for a fence. If it is still beyond, the engine sends a condition that
can't hold, so that only the request ID is looked up.

**Outcomes.** An append that was never sent is `not_applied`. So is one that was sent once and refused. Any
other that fails without a verdict is `unknown`.

**Trims.** Every copy carries the call's date, so the primary takes none whose ID a trim has
freed since. An append that brings no date gets the trim point that the engine knew when the driver last saw the socket empty.
A client that asks for a date waits until the engine has the metalog. A duplicate
whose record is trimmed by the time of its fence is told `trimmed`. If more than one copy may be alive, a refusal is `unknown` where one of them may
have made a record that is now trimmed.
