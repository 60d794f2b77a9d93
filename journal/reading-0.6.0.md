# Trying to break 0.6.0 as it was built

A model that wrote none of the product read each change as it landed, and tried it as a user would. All runs had four cores of a very busy machine, so only their answers mean anything.

## What it found

| find | how |
| --- | --- |
| [A witness that was emptied during an election](bugs/ordering.md#a-witness-is-emptied-during-an-election) forked the metalog. | Reading the fix before it: one field kept a first answer, and another took the second. |
| [An erasure missed a restart's copy](bugs/erasures.md#erasure-misses-a-restarts-copy) that was trimmed, or 60 restarts away. | Searching the files, and asking what a bound does when it is reached. |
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
A third alarm, in seed 408, is probably its own too, and its rule is unchanged. Trims by size left 19,000 records where 29,000 was usual. The count fell smoothly while the benchmark slowed and the callers' larger records grew from 2.3 to 3.7 MiB. The rule should weigh bytes.
A planted stale state went unseen because no later state had replaced it.

Its list of promises is still that of 0.5.0, but for D20. It doesn't try S3, a step's backoff, restarts of workflows, or versions whose code differs.
