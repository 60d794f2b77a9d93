# A confirmed trim was lost in silence

**Found by:** the recorder, in three fault runs of 0.6.0.

**How it showed:** The storage nodes were stalled, a trim and a quota were confirmed, and every sequencer lost its newest entries. The cluster went on without them, and trimmed records were readable again.

**Cause:** A command is committed without witnesses when no set answers, and was confirmed at its commit.

**Fix:** It still takes effect, but its outcome is unknown until f+1 witnesses of one set have it. The same goes for an erasure and for `upgrade finalize`. [The design](../../sound-shards.md) has the options.

**Cost:** While no set of witnesses is up, these commands fail though they take effect.

**Test:** `LostChunks.NorOneThatCameWhileNoWitnessAnswered`, `DeadWitnesses.Leave*` and the random runs.
