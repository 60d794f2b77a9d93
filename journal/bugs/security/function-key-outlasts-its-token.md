# A function's key outlasts the token that fetched it (no promise is broken)

**Found by.** The model that fixed the function keys, by reading.

**How it showed.** It wasn't run.

**Cause.** A key is derived from the secret and the prefix. So whoever fetched one can sign calls after that token has expired, until the secret changes.

**Fix.** None. The key reads and writes nothing. A forged call names a workflow, which the handler then runs from the log with its own token, and the contract already allows calls too many. A forged `overlap_ms` of 0 could let a
cancelled workflow's refund overtake its charge, by someone who could earlier write that workflow's records outright. Keys that expire would make every call depend on clocks that agree. Changing the secret is the manual's way to revoke, and it revokes these keys.
The manual now lists this under what security doesn't cover.

**Cost.** None, since no code was changed for it.

**Test.** None: nothing was changed.
