# Trying to break 0.6.0 as it was built

A model that wrote none of the product read each change as it landed, and tried it as a user would. All runs had four cores of a very busy machine, so only their answers mean anything.

## What it found

| find | how |
| --- | --- |
| [A witness that was emptied during an election](bugs/ordering/a-witness-is-emptied-during-an-election.md) forked the metalog. | Reading the fix before it: one field kept a first answer, and another took the second. |
| [An erasure missed a restart's copy](bugs/erasures/erasure-misses-a-restarts-copy.md) that was trimmed, or 60 restarts away. | Searching the files, and asking what a bound does when it is reached. |
| A restore that was never started hid its erasures from the next. | Reading which lists a refusal looks at. |
| The new check of Python's undos let seven wrong refunds through that the old one stopped, and stopped four valid programs. | Running 26 shapes with both versions. |
| A workflow from before the first version ran the new code once its function was removed. | Reading the one condition that kept it. |
| A queue's first take failed on a disk that its jobs had half filled. | The recorder's seed 403. |
| An undated HTTP append got a final 410 when all sequencers restarted. | The recorder's seed 911. |
| A slowly growing flood raised a steady tenant's p99 from 0.3 s to 1 or 2 s. | Running it by turns with 0.5.0, on one core. |

Four of those were in a fix of another bug. So a fix needs a second reader as much as a feature does.

## What found nothing

- **Tag pages.** Two clusters got the same calls one at a time, so their numbers were equal. One had pages and the least memory, and its storage nodes were killed. About 48,000 reads had equal answers, and no file had the data after 170 erasures.
- **The continuous backup,** in a folder and not in S3. Random appends, trims, erasures, kills and damaged objects met about 100 restores of random points. No erased record came back, and none was lost. So it was with 22,000 erasures while the bucket was down.
- **Moves.** 150 workflows of four rounds were moved at random among three versions that fit only their own histories, beside cancels, trims and killed engines. The bank's books balanced in each SDK.
- **Limits** held behind a proxy that sent each call up to three times, though it let through only a fifth as many calls.
- **Pauses and checks before deploys** were right in 90 random workflows in sandboxes.
- **A pass that waits** held up no forgetting, erasure, refill, backup or quota.

## The recorder
It made 87 runs, with 1.5 million calls and 2,200 faults, on the builds of two hours. Two of its alarms were its own fault. A repeated signal may fail with `id_reused` once its workflow is forgotten, and the rule now checks that it was. And it restored backups in an order that their erasures rule out.
A third alarm, in seed 408, is probably its own too. Trims by size left 19,000 records where 29,000 was usual. The count fell smoothly while the benchmark slowed and the callers' larger records grew from 2.3 to 3.7 MiB. The rule now weighs bytes.
A planted stale state went unseen because no later state had replaced it.

## The last features
Loans, batches, the standby and the rest were read and tried in the same way, by a model that wrote none of them.

| find | how |
| --- | --- |
| Jobs that had filled half of a disk never became dead letters. | Comparing a fix's exception with the quotas' exceptions. |
| The search for old restarts missed copies after a forgetting. | Asking which read gives no error for what is gone. |
| A function that woke from a freeze used loans that had expired, and ran 20 steps under a limit of 16. | Asking from when each side counts its five seconds. |
| An old site went on serving after a forced promotion, if its bucket had changed since a cancelled handover. | Asking where a counter is kept, and where it restarts. |
| A stopped site that lost its bucket stayed stopped, and the loser of two promotions never ended. | Trying them. |
| A workflow with closed signals that signalled itself was retried for ever. | Random programs. |
| With 48 shards or more, the quotas' census never ended. | The recorder's seed 12045, within ten minutes of the change. |

These found nothing:

- **The SDKs' shortcut.** 1,200 random programs got signals, cancels, inner steps and failures in the middle of steps. Their calls, undos and results were the same before and after it, in blocking Python, asyncio and TypeScript, but for those with that signal to themselves.
- **Passes that spill,** with kills, damaged files and erasures among them, in three runs. Nor did 162 purges that may skip a held file leave any data.
- **A quiet tenant** beside one flood or six, with restarts of a storage node and an engine. No call failed, and the slowest took 0.74 s (measured, in one run).
- **The sandbox, pauses and traces** followed the manual, but for a dead letter that came late in a sandbox.

### The recorder's counts
It ran on 13 builds from 46ae4405 to 77a1faef, each for a few minutes, so this is no check of the final code.

| shape | clean runs |
| --- | --- |
| drawn | 72 |
| `cold` | 83 |
| `upgrade` from 0.5.0 | 27 |

In 53 of the cold runs, pages gave 302,000 answers, and the log took 98,000 reads of the disk. So pages served most of what needed the disk, but only 27% of all 1.1 million fetches.

Seven further runs raised an alarm. Two were the census. Four were the recorder's own, and [its rules have changed](changed-fault-tests.md#with-loans-batches-and-the-standby) for three of those. In the seventh, restored workflows were slow to end while floods of other tests had its cores. Four more never started, by mistakes in their setup.

The recorder doesn't try S3, a forced promotion, a step's backoff, restarts of workflows, or versions whose code differs.

### The cases that CI leaves out
They ran once, on 46ae4405.

| set | passed | skipped | failed |
| --- | --- | --- | --- |
| `covered` | 449 | 15 | Four [had gone stale](changed-fault-tests.md#covered-cases-that-had-gone-stale), one was too slow and passed with more time, and one lacked `metalog-next`. |
| `timed` | 83 | 8 | Two lacked the client's libraries. In one, Python itself swallowed the case's alarm. Three missed a time on cores that were overloaded. |

The seventh timed case to fail, `carried-chain-stops-a-paced-batch-without-its-refund`, does so in TypeScript with 0.5.0 too. It fails near half of the function's timeout, where a run starts a sleep and leaves its step to the next run. If that comes after the sleep's end, the cancel interrupts the sleep (reasoned). That was later [traced and fixed](bugs/cancels/cancel-cuts-a-sleep-short-beside-an-unclaimed-step.md).

## The recorder and the simulator at 9476ba63
Of the recorder's seeds 91000 to 91039, 37 were clean, beside a sweep of the simulator. Two raised an alarm, and both had a capacity of 32 MiB. In 91023 held records had half of a shard's room, so a schedule stayed overdue. In 91032 a restore was refused for lack of room. Neither gave a wrong answer, and neither is traced. 91034 had no verdict after six minutes, and was ended.

Of the simulator's seeds 30000000 to 30099999, one stalled. In 30074259 each leader steps down within a second, since too few sequencers answer and sync. That was [a late echo](bugs/ordering/deaf-peers-repeat-a-late-echo.md).

## The last fixes
A model that wrote none of them read each one, and ran the cases that CI leaves out.

| find | how |
| --- | --- |
| The first form of the fix for pacing sleeps [let a cancelled order charge](bugs/cancels/outage-lets-a-cancelled-sleep-run-into-a-charge.md). | Asking how long a step can stay unclaimed. It never landed in that form. |
| [Only seven slow steps began under a limit of eight](bugs/dispatcher/admitted-call-takes-two-places.md). | Three cases that CI leaves out stopped before their questions. |
| The Python SDK [lost up to 6 of 1,000 alarms](bugs/clients/python-alarm-hangs-a-call-for-ever.md). | A timed case, whose earlier failure had been blamed on Python. The tester first blamed the case's own threads, and changed it in vain. |
| A proof that one of [the erased twins](bugs/erasures/twin-of-a-held-copy-keeps-its-data.md) couldn't be fixed was wrong. | The journal had solved the same problem for the first cluster version. |

These found nothing:

- **A restore past the capacity.** A point of 105 MiB, with 79 held tags and an erasure, was restored under a capacity of 32 MiB. The cluster took an append within a second, kept every held record, and had shrunk to 32 MiB 20 s later (measured, in one run).
- **The new lists of spared records.** The real 0.5.0 purged by one after a restore, and kept the later records.
- **By reading alone:** the backup's CRC and lent bodies, the fresh list of untaken signals, the frames' echo, the pauses during moves, the replicas for a quiet newcomer, and the search for old restarts.
- **Installed copies.** The tutorial ran from the unpacked Debian package, with each SDK installed outside the checkout, and the checkout hidden. Each SDK ended and undid workflows that the other had begun.

Reading the log's end of a loan missed a bug: idle dispatchers make no heartbeats, so an unrepaid loan stayed until the next work came. Its author found that with other seeds.

Three things were reasoned, and left:

- The search for old restarts believes a tag that says it is a copy. So a tenant that has written such records before an `upgrade finalize` can have another tenant's erasure refused. The error names the false copy, and an operator can erase that.
- That search stops at the first list that it can't append to, as for a tenant that is over its quota. The command then fails and says so.
- If an outage begins between two steps of one branch, a cancel during it doesn't interrupt another branch's plain sleep that runs out meanwhile. A crash during a step has always had that effect. `cancellable=True` on the sleep prevents both.

### The cases that CI leaves out, on 4943affd
Each case had the earlier release that it names. They first ran side by side, at a load of 130 to 300 on 32 cores. Those that failed or were skipped ran up to three more times as the load fell, and never on a quiet machine.

| set | cases | passed at once | passed in a later run | still fail | skipped |
| --- | --- | --- | --- | --- | --- |
| `covered` | 471 | 461 | 8 | 1 | 1, which needs btrfs |
| `timed` | 98 | 86 | 11 | 1 | 0 |
| others that need an earlier release or libfaketime | 13 | 13 | 0 | 0 | 0 |

Of the 19 that passed later, six had been skipped. Twelve had missed a time or a share, and in one the script lost a race with packing. None showed a loss or a wrong answer, and load as the cause is reasoned.

- `long-history-stalls` made 300 to 382 of its 400 steps within 120 s, in four runs on two builds, and failed a fifth too. Release 0.5.0 made 381 in one run.
- `forgettings-fill-the-sequencers-disks` ran out of its 400 s in all three runs, so it has no verdict. With 150 trims in place of 1,200 it passed in 39 s, against 17 s with 0.5.0 (measured, once each). That slowdown isn't traced.

## The simulator and the upgrades at 4943affd
Of the seeds 52000000 to 52011999, one stalled, and none gave a wrong answer. In 52009412 an append with a further tag repeats an ID that was first used long ago. A storage node has lost a segment, and all of the log is trimmed.
The further tag's shard answers each attempt with an earlier record's number, and the engine keeps trying until the call times out. Why it gives no final answer isn't traced.

A cluster of 0.5.0 was upgraded under load, rolled back and upgraded again, once with workflows and once without, and both runs passed.
