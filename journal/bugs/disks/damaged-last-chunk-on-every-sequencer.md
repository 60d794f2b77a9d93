# A damaged last chunk on every sequencer passed for a torn write

**Found by:** a model that read the code.

**How it showed:** Every node was killed at an acknowledgement, and the last cuts' chunks got a flipped bit on each sequencer. The cluster served again, and their records had other numbers.

**Cause:** No sound chunk followed the damage, so the sequencers elected the longest prefix that was left.

**Fix:** [Witnesses](../../panel-of-witnesses.md) give the rest back.

**Test:** `LostChunksInAnyShape.AreMendedThoughAllLostPowerAtTheAcknowledgement`.
