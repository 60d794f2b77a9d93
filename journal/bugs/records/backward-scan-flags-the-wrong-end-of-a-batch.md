# A backward scan flagged the wrong end of a batch

**Found by:** a model testing the clients.

**How it showed:** The manual's loop put halves of two batches together, and never stored the last record.

**Cause:** `batch_continues` always meant a higher number, though the manual says a later record of the scan. Both checkers and a story had copied the mistake.

**Fix:** The scanner marks each row in the order of the scan. Refusing the combination was simpler, but it can be done rightly. This needs [cluster version 2](mixed-backward-scan-marks-batches-both-ways.md).

**Cost:** None.

**Test:** `SharedScans.ABatchEndsWithItsLastRecordThatTheReaderGets`, and both checkers, which now go by the manual.
