# The backup never started on R2

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Behind a proxy that answers as R2 is reported to, the probe failed, and 39 probes were left after 25 s.

**Cause:** A version in a put's answer counted as proof that the store lists versions.

**Fix:** After a 501 to that list, objects are deleted plainly. A process has one name for its probe, and removes it after a refusal too.

**Cost:** None. It has never met R2 itself.

**Test:** `ScriptedS3.DeletesPlainlyInAStoreThatNamesVersionsAndListsNone` and `Continuous.ProbesThatFailDoNotPileUp`, and the case `backup-never-starts-on-r2`.
