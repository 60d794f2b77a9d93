# A cold start doubled a rate for a second

**Found by:** A model acting as tester, in [the fix for bunched calls](cold-start-bunches-a-rate-limits-calls.md).

**How it showed:** After a stall of 5 s, about 20 steps began in one second, under a limit of 10.

**Cause:** The calls of the stall's last second still had their turns, and began beside the next second's.

**Fix:** Once a call has lost its turn, the others lose theirs at once, until the function answers. See [the design](../../counting-calls.md). The case then had 12 calls in its worst second, and 17 on cores that other tests saturated (both measured on a busy machine).

**Cost:** Beside a call that hangs before its step, a workflow can lose a turn if the function has answered nothing else meanwhile.

**Test:** `Limited.CallsThatAColdStartHoldsUpDontBeginTogether`, which now allows 16 calls in place of 25, and had 21 without the fix.
