# Only seven slow steps began under a limit of eight

**Cause:** A call that came with a place borrowed another, though its workflow had no second limited step.

**Fix:** Such a call borrows only if its function's runs have lately wanted more steps than it has places. Never lending to it would make a long row of limited steps suspend for each, once its first loan had run out.

**Test:** `Loans.AreNotMadeToCallsWhosePlacesCoverTheirSteps`.
