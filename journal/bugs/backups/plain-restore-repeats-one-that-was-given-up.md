# A plain restore repeated one that was given up

**Found by:** A model that wrote none of the change, on the real programs, before release 0.7.0.

**How it showed:** After `restore --upto 1` and no start, a plain `restore` gave record 1 of 3, and said nothing of the others. With several hosts, it took only the first host's restore. Release 0.6.0 gave all three.

**Cause:** A restore claims the place before its cluster starts, so the claim's point became the real history.

**Fix:** While the restored cluster has begun no life and the bucket has a later record, a plain restore refuses and names both points. Giving the newest would be a guess too, since that cluster may have served while the bucket was down.

**Cost:** Such a restore needs `--point`, and a plain `restore --check` fails until the restored cluster starts.

**Test:** `RealHistory.PlainRestoreDoesNotGuessAfterOneThatNeverStarted`, and the case `plain-restore-repeats-one-that-was-given-up`.
