# What the fixes after 0.4.0 cost, and how they were checked

## The main job
Four runs of each by turns, on one machine with 32 cores that ran nothing else:

```sh
bench/machine/measure.py "--cores 24 / --warmup 7 --seconds 4 --trim 3 --threads 8 --functions 36000"
```

| measured | 0.4.0 (9bb59d4a) | 45ebcd88 |
| --- | --- | --- |
| steps a second | 0.98M to 1.04M | 0.97M to 1.05M |
| server CPU for a step | 9.0 to 9.9 µs | 8.8 to 9.9 µs |
| the p99 of appends | 24 to 28 ms | 24 to 33 ms |

The rate and the CPU don't differ by more than the runs do. Two of the four runs had a longer tail than any of 0.4.0, which so few runs can't tell from noise.
Workflows, queues, API calls and further tags each gained a record, a read or some bytes. Those costs are counted in their entries, and not measured.

Later fixes added [witnesses](witnesses.md), which account for most of the next table. It has three runs of each by turns.

| measured | 0.4.0 (9bb59d4a) | 84ae619e |
| --- | --- | --- |
| steps a second | 1.04M to 1.05M | 0.99M to 1.00M |
| the median append | 13.2 to 13.8 ms | 16.8 to 17.0 ms |
| the p99 of appends | 26 to 28 ms | 27 to 29 ms |
| steps a second with `--hold` | 0.81M to 0.90M | 0.78M to 0.81M |
| the median append when idle | 0.98 to 1.05 ms | 1.36 to 1.72 ms |

At f783c704, three runs by turns gave 0.99M to 1.04M steps a second, against 1.03M to 1.05M for 0.4.0. The median append when idle took 1.46 to 1.87 ms, against 1.00 to 1.05.

The last measurement added `bench/objects/run.py --seconds 2`, with three runs of each by turns. Its callers wait for each answer, so a slower append lowers their rate. The rate of workflows wasn't measured.

| measured | 0.4.0 (9bb59d4a) | 14051123 |
| --- | --- | --- |
| steps a second | 0.96M to 1.00M | 0.97M to 0.98M |
| the median append | 14.2 to 14.7 ms | 17.0 to 17.6 ms |
| the p99 of appends | 29 to 31 ms | 29 to 30 ms |
| the median append when idle | 1.01 to 1.08 ms | 1.51 to 1.67 ms |
| operations a second on one key, by 64 writers on 3 engines | 8,500 to 9,400 | 7,100 to 7,800 |
| operations a second on many keys, by 192 writers | 18,800 to 20,600 | 16,700 to 17,600 |
| transactions a second, by 32 callers | 3,300 to 3,400 | 2,300 to 2,500 |
| jobs a second from one queue, to 32 consumers on 3 engines | 3,800 to 4,200 | 2,900 to 3,100 |

## What testers of the fixes found
Models that had written none of the fixes tried them on real processes, and found about forty faults. Most were new. Three patterns stand out.

- **A rule that changes an answer needs a gate, even if no byte changes.** The floor of a hold, the marks of a backward scan, the spare manifest and the pause after a restore
  all passed the pinned layouts, and each did harm beside 0.4.0. Only runs with that release's own program showed it.
- **A cancel that comes sooner loses a refund somewhere.** Two fixes for hangs, of an idle asyncio worker and of a polling loop, each bred wrong effects, and were taken back.
- **A story can pass for the wrong reason.** That of the left-out host passed without its fix, because its node started too early to meet the bug.

Three later fixes were taken back, since testers showed that each was worse than its bug: [telling a loop of its cancel](bugs/cancels/cancel-never-reaches-a-polling-loop.md) lost a refund,
[a shelf for far-off jobs](bugs/security/one-delayed-job-fills-a-tenants-quota.md) lost jobs, and [refilling a healthy node](bugs/disks/grown-cluster-never-rebuilds-a-dead-node.md) let one fault stop appends. Each had added a mechanism to cure a stall, and had passed its own tests.
Three more followed. [Hooks for forks from C](bugs/cancels/subprocess-beside-handshakes-aborts-the-program.md) aborted the parent, [a cancel's count across checkpoints](bugs/cancels/carried-chain-stops-a-paced-batch-without-its-refund.md) lost a refund, and [deleting jobs by a trimmed tag's number](bugs/security/signal-token-deletes-untaken-jobs.md) lost jobs.

The last testers of fixes made 22 finds. Ten of them were bred by the fixes that they tried. Nine of those are mended, and one is [a cost that was kept](bugs/erasures/cut-off-read-gives-erased-data.md). Four came from [one fix for a conflict's answer](bugs/records/repeat-kept-by-a-further-tag-is-told-conflict.md), which was taken back after its second form.
No hour of testing has yet ended without a find. The last mends, from 77cb3fb8 on, had little more than their cases rerun by a tester, and 7deb32ab and 7ec87750 had no tester.

## The last checks
These ran together on one loaded machine, on the programs of 890af337.

| check | result |
| --- | --- |
| 100,000 fresh seeds, from 160000000 | All pass. |
| 54 recorded fault runs | 52 are clean. One ended in a stall that the harness had caused. One alarm on `retention.size` came with a flood that draws records of up to 1,000 bytes, where the checker assumes that all are alike. |
| 8 more, with few kinds of fault | Six are clean, and one didn't start. In one, a released tag kept a record longer than the checker allows. Its release overlapped a later hold and release, so by reading that order is a legal one. |
| 4 upgrades from 0.4.0 with a rollback, two with workflows | All pass. |
| 464 covered and 85 timed cases | Beside the expected failures, three failed under load and passed on a quiet machine. `flood-outlasts-its-cause` and `reconnections-outlast-a-restart` failed there too, and are now listed as open. |
| 203 cases as their first finders wrote them, with controls | Nine open ones fail, and one of those three. `first-dead-letter-stops-a-full-queue` [can't set its scene](changed-fault-tests.md). |

`restart-counts-a-repeated-signal-twice` sets its scene in about half of its runs, and then passes. Its trim probably races the workflow's release.

In that stall, a queue's `size` got no answer on an engine whose clock was a day behind. I suspected its own session. But libfaketime 0.9.10 also shifts Asio's "fire now" on a monotonic timerfd, which stops all timers of that thread.
The seed stalled in 6 of 8 runs, and in none of 12 with `timerfd_settime` sent straight to the kernel. Many of those 12 reported jobs that were left or missing at the end. Instrumented runs traced that to delayed jobs, which go by the wrong clock, and to dead letters that the checker then had no time to read. Only counts were compared, not IDs.

## Tests that are now weaker
Second readers compared the changed tests with their earlier forms. These still ask less, and should be tightened:

- `Drops` no longer checks queues' items, so the case `dropped-task-takes-an-item-from-a-queue` stays in CI.
- `metalog record` asks for no backward batch marks on a cluster that starts at version 1.
- `Erasing.ALaterRecordWithTheSameBytesDoesNotSpareAnEarlierOne` runs only at version 1.
- The checker allows more refusals of a late give-up.
- One test of the archives ends old backoffs by `retry`.
- tests/backup/left_out_test.cc has no left-out node in a restore that repeats erasures.
- The objects' checker accepts `conflict` for an acknowledgement without asking whether that was the last attempt.
- The stand-ins of `restore-during-an-upgrade-cannot-be-joined`, `takeover-gives-a-limits-place-twice` and `forced-cancel-frees-a-running-calls-place` cover less than those cases.
- The simulator's ruin of segments strikes nothing during a move's reading, and the backups' model has no upper bound on a release's logged date.
- One story of `FullDisks` lets its first refusal pass. In the sanitized build a node refused 134 KB short of its limit, since it underestimates its room between two measurements.
- `AllFull.*` runs only at version 1, and one story of `ObjectLosses` uses only an engine that has measured its queue.
