# A commit failed at an engine of 0.4.0

**Found by.** A model acting as a tester.

**How it showed.** During an upgrade, `apply` got its turn from a new engine and sent its commit to an old one, which refused it as `invalid`.

**Cause.** The turn had the call's date, with no gate.

**Fix.** Neither the turn nor its body has a date until cluster version 2.

**Cost.** Until the upgrade is finalized, only the window of IDs stops a late operation, as in 0.4.0.

**Test.** `Waiters.GetTurnsWithoutADateAtVersionOne`.
