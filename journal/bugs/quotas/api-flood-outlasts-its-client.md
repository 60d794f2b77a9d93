# A flood of reads of keys outlasted its client

**Found by:** A model acting as a tester.

**How it showed:** A client began 6,000 `getMany` of 16 keys and was killed. The engines began 180,000 more reads, and grew to 560 MiB.

**Cause:** Every call queued its reads in the token's session at once, and each new attempt queued them again.

**Fix:** Calls on several keys [wait for memory](../../one-admission-for-calls.md) before they read, and leave that line with their caller. The case now shows 40 late reads and 48 MiB (measured once).

**Test:** `HttpIntake.AnAbandonedCallLeavesTheLineButKeepsTheMemoryThatItsHandlerUses`.
