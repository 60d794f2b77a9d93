# Upgrade undoes a release with before

**Found by:** a model acting as a tester. This is its report.

The new rule is applied backwards to 0.4.0's history. Hold, `before`, release, hold, `before` again: 0.4.0 acknowledges the last one and logs nothing, since its floor is there already. A trim makes the tag read `trimmed`. After the upgrade the second hold lowers the floor, and the trimmed record is back. A gate on `state.version()` at read time would only move this to the finalizing: holds that were ordered at version 1 must keep the old rule.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](../lifetime/old-give-up-cuts-a-new-hold.md). The case of this name passes.
