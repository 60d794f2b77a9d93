# What fault runs on real processes found

The checker and the workload were written from the promises and the client protocol, not from the roles' code. All
figures are measured, on one shared 32-core VM with a load average of 50 to 150.

## Bugs in the system
| what a client saw | cause | how it showed |
| --- | --- | --- |
| An append failed as `not_applied`, and was then in the log. | The C++ client gave up on a request while its connection was still being made, and sent it once the connection came up. Fixed in e3687bc. | 4 of the first 5 runs of 150 s. The simulator has no client library, and on loopback a handshake is instant. It took TLS, and an engine that was paused or starved. |
| A batch was called a duplicate of two records that had been appended apart. | They were neighbours in the shard's log, but different cuts had numbered them. | `metalog record` on separate machines. Its batches draw their IDs from the same twelve steps as its single appends. |

The first also showed as broken conditions and a torn batch: the checker blamed a twin of the refused append. With
every `not_applied` in those histories turned into `unknown`, no breach was left, so it was one bug. The checker now
blames the append that came nearest to making the record.

No run had a crash, a hang or a lost record. The slowest healing, 9 to 19 s, followed a wiped or corrupted storage node.
Its cause was not traced.

## Does the test see anything?
Two builds were broken on purpose.

| build | result |
| --- | --- |
| reads take no fence | 3,500 breaches in 25 s: promises 3 and 5, and conflicts with a stale `last` |
| no data sync (`RWF_DSYNC` and `fdatasync` removed) | passed eight power cuts, until the test was mended |

The second was a wrong guess of ours: that shutting ext4 down without a flush loses what wasn't synced.

| disk | the build without syncs |
| --- | --- |
| one ext4 image | passes, since a direct write reaches the image at once |
| that image inside a second ext4, inner one shut down first | passes; most likely aborting the inner journal flushes the loop device |
| the same, outer one shut down first | loses the metalog at the first cut, and the run fails |

The real build passes on all three. The runs before this change tested restarts, but not syncs.

## Where the checker was too strict
It first held every answer to be linearizable with trims. The simulator, which trims within milliseconds of an append,
showed three kinds of answer that aren't. We chose to promise less, since the cure is a fence on every duplicate and
every conditional append, and promise 4 holds only while a record is kept.

- A retry of a trimmed record may still be called a duplicate.
- `if_last=N` may succeed just after N's tag was forgotten.
- A call whose record is trimmed before its answer may make a second record, or end in a conflict.

`docs/promises.md` states them. The checker has no bound on "just after", so it would not notice an ID that is
remembered for ever.

## Why the checker needs no search
General linearizability checkers search for an order, which is exponential in the calls that overlap, and an append of
unknown outcome overlaps everything after it. Here answers carry the order. One pass builds the log, and a second holds
each answer against it. Only trims have no position, so each is kept as bounds on when it took effect. Histories stay
text, also in the simulator, so a report can quote its evidence. 100 million operations take 163 s.

## Runs
| runs | faults | operations | result |
| --- | --- | --- | --- |
| 5 of 100 s with the first seeds, after the client's fix (f of 1 and 2, relays, two loops) | 290 | 2.1M | no breach |
| 1 of 6 minutes | 174 | 1.5M | no breach |
| 4 of 130 s with the volatile write cache, two of them mostly power cuts | 301 | 2.0M | no breach |
| every storage disk full for 30 s, with a restart and a trim (twice) | | 1.1M | appends refused, reads and the trim served, no breach |

## An hour of faults
`tests/faults/random_faults.py --seed 1000 --seconds 3600 --rate 3000`, at commit b843c65, on a busy machine: about
1,570 faults and 13,183,063 operations, of which 83,460 were appends of unknown outcome. The history showed all
3,250,222 records of the log. There was no breach, crash or hang.
