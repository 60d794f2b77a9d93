# A restore host by host trusted old metalogs

**Found by:** A model acting as tester.

**How it showed:** All sequencers' folders were old copies. Each host said that it had the whole list of erasures, and erased data was back.

**Cause:** [The storage anchors](../erasures/shortened-metalog-hides-later-erasures.md) were compared only where one command saw a majority of the sequencers.

**Fix:** They are compared on every host.

**Cost:** A sequencer that only lagged behind its host's storage no longer counts, which can give a needless warning.

**Test:** `LaterErasures.AreInDoubtOnAHostWhoseStorageHasSeenMoreEntries`, and the case of this name.
