# Lists missed a self-run workflow of an earlier SDK

**Found by:** A model.

**How it showed:** A program on the SDK of 0.4.0 ran a workflow itself. `workflow.list` and `cancel_all` left it out. They had it if it began just after the cluster had started.

**Cause:** That SDK appends [no note for the tables](../cancels/cancel-all-skips-self-run-workflows.md).

**Fix:** A list also walks the held tags under its prefix, and looks at those that no table has. One or two reads tell a key or a queue from a workflow, and the engine remembers that until the tag changes.

**Cost:** Each page of a list takes up to 64 pages of held tags, or two for each shard.

**What remained:** Past about 16,000 held tags the walk was left out. [It is now made in slices](../../copies-slices-and-late-schedules.md#old-self-run-workflows).

**Tried:** The walk without that bound. It found the workflow, but the first page of every list then took this long, measured once on three shared cores with four shards:

| held tags | with the bound | a narrow prefix | no prefix |
| --- | --- | --- | --- |
| 100,000 | 0.02 s at most | 0.5 s | 0.9 s |
| 400,000 | 0.01 s at most | 2.6 s | 4.1 to 4.5 s |
| 1,000,000 | 0.01 s at most | 5.4 s | 9.6 s, and once a timeout |

An engine serves one list at a time, so all tenants would wait behind each walk, and large clusters would lose their lists even if they had no such SDK. Nothing indexes these workflows, so any complete list needs that walk at least once. Upgrading the SDK ends the bug for the workflows that it begins.

**Test:** `SelfRun.OfEarlierSdksAreListedWithoutTheirNote`, and the case of this name. So is `SelfRun.OfEarlierSdksAreListedAmongManyHeldTags`.
