# A restart opened signals that were closed before a checkpoint

**Found by:** A model acting as tester.

**How it showed:** A till's copy accepted a payment, and never took it.

**Cause:** The copy's input lacked the checkpoint's `closed`.

**Fix:** Such a copy gets the note `workflow/closed`.

**Test:** The case of this name, and `Copies.KeepSignalsClosedThatWereClosedBeforeACheckpoint`.
