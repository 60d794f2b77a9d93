# Calls that come late, and erasing in bulk

## The problem
[Appends had a date](dating-appends.md), and other calls had half of one, or none. With real processes:

- An erase waited in a paused engine, and its retry succeeded elsewhere. On waking it erased a record that was acknowledged after both. Any client's attempt that timed out could do the same,
  since an erasure reached up to the tail at its entry.
- An HTTP start or signal landed a second time, after its workflow had ended and been forgotten.
- Each erasure ended its shard's epoch. At 2,500 a second, other appends' p99 went from 17 ms to 1 s, and each new epoch reset the watch for a stalled primary.

The rule now: a call carries the tail at which it began, and touches nothing later.

## Erasing up to a number
Reads could always go by the number. The purge can't: a link has none, and a record may have its link before the date and its number after.

| option | verdict |
| --- | --- |
| The call first ends the epoch, and the erasure names that epoch. The leader paces epochs. | The design review's proposal. Every client's protocol changes, and a loop of single calls runs at the pace of epochs: 100,000 calls at 100 ms take three hours (computed). |
| Reuse the last epoch's end if the tag hasn't changed since. | Quick for old tags, but it misses the given-up links of the present epoch. |
| Refuse if the tag has changed since the date. | A busy tag could never be erased, and the check needs the primary anyway. |
| The purge asks the index which records are later. | Backups' pieces and late batches are redacted where there is no index. |
| Hide by number at once, and seal for the purge in a second entry. | It works while the shard is down, but the purger, the puller and backups would each need two counts. |
| The tag's primary names a boundary, and lists the later records before it. | Chosen. Clients send what they always did, no epoch ends, and redacting still needs only the entry and the list. |

The price is that an erase needs its shard's primary, and one more round trip. Spared records go by a 64-bit digest, since a posting doesn't know its offset.
A digest of the ID alone would spare a trimmed record that had the same ID. A spared record's digest stays in the metalog's files for a while after that record is erased too.

The model fails without each of the three new rules, and a story fails without each of seven rules in the code.

## HTTP has no date
The engine notes when it learned each tail, and the request has the time at which its socket was last seen empty. That was enough for appends, whose trim point seldom moves.
For a tail it is far too early: an idle listener was last looked at long ago, so `curl` would be refused after any append.

| option | verdict |
| --- | --- |
| a grace of 20 ms after the arrival | My first choice. But a pause, a retry elsewhere and an append fit in about 6 ms (estimated), and safety would rest on a clock. |
| believe a caller whose connection is still open | Proxies and hedged calls keep it open. |
| look at the sockets after every cut, or on a timer | Wakes every engine's HTTP threads all the time, also where nobody uses them. |
| the kernel's time of the last segment, if nothing follows the request | Chosen. It is early by one tick at most, 4 ms here. |
| look at the listener before a connection's first answer | Chosen too. A caller's next connection is then dated after that answer, exactly. |

What is left is a 503 for a record that another connection was told of within a tick. A workflow's tag is seldom unchanged, so a cancel looks only at when the workflow's round began.

## 100,000 erasures as one job
`bench/machine/erasing.py`, measured. Both machines were noisy, so calm is far from the product's best. Figures are appends' p99 of each second, in ms: the median, and the worst.

| machine and load | build | calm | in the job | purged after |
| --- | --- | --- | --- | --- |
| 32 busy virtual cores, 50,000 steps a second | before | | | not within the run's 120 s, three times |
| | after | 47, 54 | 34, 57 | 29 s |
| | after | 21, 27 | 23, 35 | 25 s |
| | after | 23, 45 | 23, 89 | 25 s |
| 8 cores and a shared disk, 30,000 | before | 9, 12 | 16, 1,812 | 35 s |
| | after | 17, 39 | 26, 57 | 18 s |
| | after | 10, 11 | 21, 58 | 23 s |
| | after, each call waiting for its purge | 9, 15 | 13, 56 | 38 s |
| the same cores and a RAM disk | after | 3, 6 | 8, 18 | 15 s |
| | after | 15, 18 | 21, 76 | 23 s |
| | after, with no job | 15, 31 | 19, 58 | |

So the starvation is gone, and twice calm is met on 32 cores and not reliably on 8. Gathering entries and an engine's window of 64 weren't measured apart.

## A late call against each of the others
| against | finding |
| --- | --- |
| trim, forget | A trim or a `release --before` past the tail is refused in time, but was taken late. Clients now check it against their date. An erase is refused if a later record of its tag is trimmed, since a hold elsewhere may keep its link. |
| hold, release | A late cancel, signal or start can't reach the next workflow with that ID: the trimmed release refuses it. A late `release --before` may raise a later hold's floor, but only over records that are older than the call. |
| erase | A repeat is exact even after the metalog has dropped its erasure. It then purges again. |
| backup, restore | By reading only. A restore starts a new epoch, so no boundary covers new entries. A client's date raises its mark. |
| members | A late drain or removal undid a later add. It now names the last change that its engine knew of when it arrived. |

## What remains
- While 100,000 erasures are listed, each checkpoint of the metalog has 3 MB more. The list shrinks once they are purged and the calls have stopped. That and the sweeps are the likely rest of the p99, but neither is profiled.
- A `Release` without `upto`, and an append's own `release`, had no date. [They have one now](pairs-of-features.md#late-releases).

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Late appends
An append's date is the trim point when it began. The append is never accepted if a record at or after that point has had its ID, even one that has since been trimmed.

| caller | when the date is taken | what can still make a second record |
| --- | --- | --- |
| the C++, Python and TypeScript clients | before the call's first attempt | Nothing. A new call after the trim is a new append. |
| HTTP, and clients up to 0.2.0 | when the engine last saw the socket empty | An attempt that reaches the engine's machine only after the trim. |

Such a late append fails with `trimmed`. So does the retry of a batch that is partly trimmed, and an append so old that the shard can no longer
tell whether it is a repeat:

| what happened after the append's date | it is refused |
| --- | --- |
| Its own tag lost a record to a trim. | Once the shard has dropped the trimmed IDs: after 15 s, or when the log has grown by a quarter and by 20,000 records. A replica that was rebuilt after the trim never had them. |
| Other tags were forgotten, or released without a record. | Once the shard has dropped those tags' names, after 30 s. A replica that restarts drops the released ones at once. |

A full disk drops both at once. If no attempt's outcome is in doubt, the clients begin the call again by themselves.

### Other late calls
An erase, a release, a trim and a workflow's cancellation are dated by the tail when they began, and touch no later record, hold or workflow.
The clients read the tail first. Over HTTP, pass it as `upto`.

Without `upto`, the date is the engine's tail just before the request arrived, so a delay on the way to the engine's machine goes unseen. That tail may also
lack a record that was acknowledged a few milliseconds earlier. If the call would touch anything past it, it does nothing, gets a 503, and may be sent again.

A command that adds, drains or removes a node is dated by its arrival, and undoes no later one. An append's own `hold` or `release` takes effect
with its record, wherever that lands.
