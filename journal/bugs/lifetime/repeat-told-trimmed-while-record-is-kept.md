# A repeat was told `trimmed` while its record was kept

**Found by.** the simulator, with seed 77126503. A model testing trims explained it, and showed it on real processes.

**How it showed.** An ID's first record was trimmed, and a new call made another. A repeat of that, through an engine that lagged, got a final `trimmed`.

**Cause.** A deposed primary named the old record. The engine checked with a strong read that this was trimmed, and ignored that the same read had found the ID.

**Fix.** If the read finds the ID, the engine asks the present primary.

**Cost.** None.

**Test.** The story `Dates.ADeposedPrimaryDoesNotMakeAKeptRecordLookTrimmed`.
