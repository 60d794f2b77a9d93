# A second restore hid missed erasures

**Found by:** A model acting as a tester of [a fix](../erasures/shortened-metalog-hides-later-erasures.md).

**How it showed:** With an old copy of the sequencer's folder, a restore warned of missed erasures. A repeat of it didn't.

**Cause:** The first had set the storage folders aside, and only the anchors of the current ones were read.

**Fix:** The restore reads those too. Some old metalog must have each anchor's entry.

**Test:** The case of this name.
