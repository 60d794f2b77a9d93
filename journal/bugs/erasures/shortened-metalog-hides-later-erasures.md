# A shortened metalog hid later erasures from a restore

**Found by:** A model.

**How it showed:** The only sequencer's `metalog-0` was cut short before an erasure's entry. A restore in place brought the erased address back, and gave no warning.

**Cause:** The restore took the file for [the whole list of erasures](../backups/restore-in-place-brings-erased-data-back.md).

**Fix:** A sequencer's list no longer counts as whole if one of its files is shorter than `sequencer.file`, or ends in an unsound chunk. An attempt to start fills a short file up again, and an old copy of the folder looks sound.
So the restore also reads the anchors in the host's storage folders, and warns if they have seen an entry that the host's sequencers lack.

**Cost:** A needless warning after a torn write, or if `sequencer.file` was raised since the last start.

**Not covered:** A sound but old folder of the only sequencer, on a host with no storage folder. Nothing there shows that the metalog went on.

**Test:** `LaterErasuresOfOneSequencer.*`, and the case of this name.
