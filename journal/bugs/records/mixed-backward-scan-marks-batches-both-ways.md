# During an upgrade, backward scans marked batches both ways

**Found by:** a model that tried to break the fix of [the backward marks](backward-scan-flags-the-wrong-end-of-a-batch.md).

**How it showed:** The same scan gave opposite marks, depending on the shard's primary. The fault run from 0.4.0 failed too.

**Cause:** The fix had no gate. Its author thought that half right was better than all wrong, but a reader then has no rule at all.

**Fix:** The new marks begin with cluster version 2. On a cluster that has version 1 when it starts, `metalog record` asks for marks only in forward scans, since 0.4.0's own answers fail the corrected check.

**Cost:** The old marks stay until the upgrade is finalized.

**Test:** `BackwardScan.MarksAsTheFirstReleaseDoesUntilTheUpgradeIsFinalized`.
