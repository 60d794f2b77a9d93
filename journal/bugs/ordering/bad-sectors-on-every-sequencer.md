# Different bad sectors on every sequencer stopped the cluster

**Found by:** a model that read the code.

**How it showed:** In the simulator, each sequencer failed to read another part of its metalog, and none ever led.

**Cause:** After a failed read, a sequencer set its whole file aside, since the unread part might be the last copy of anything.

**Fix:** It reads on. If the chunks behind the sector end the file, and say that all before them was committed, the sector counts as damage, and [salvaging](../../salvaging-the-metalog.md) refuses any log that lacks its entries.
A sequencer still waits after a bad sector in its last chunks or at the front of its older file, or after more than 16.

**Test:** `DamageOnSeveral.BadSectorsInDifferentPlacesAreMended` and `DamageOnEverySequencer.BadSectorsInOnePlaceCostNothingOnceTheyPass`. `DamageInTheLastChunks.BadSectorsInDifferentPlacesAreExpectedToWaitForAnOperator` shows what is left.
