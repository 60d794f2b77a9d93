# A repeat landed again after its tag was held anew during a pass

**Found by:** `metalog-sim --seed 9046977` at c1ea6bb2, the only failure of the 100,000 seeds from 9000000.

**Promise:** A single call never makes a second record, whatever is trimmed.

**How it showed:** A repeat was told `duplicate` for a held record. The tag was released, trimmed and held again, and a late attempt of that call was appended. A model testing the fix showed it on real processes beside 300,000 held tags: 26 of 2,544 late repeats landed with the fix taken out, and none of 1,848 with it.

**Cause:** A pass judges releases by the trim point at its start, and keeps the IDs that a passed release has taken. If the release, its trim and a new hold all came while the pass ran,
the release counted as not yet passed, so no IDs were kept for it. But the new hold's floor ended the old hold all the same, and the pass stored that. A pass over a million tags takes 100 s, so the window is wide there.

**Fix:** A release also counts as passed if a later hold's floor lies above it.

**Tried in vain:** A story with all three steps between the first trim and its pass. That pass begins with the newest trim point, so it is right.

**Cost:** One more loop over a tag's recent changes (reasoned).

**Test:** `Dates.NorDoesItLandIfItsTagIsHeldAgainDuringAPass`, in which all eight repeats landed before the fix. The seed passes with the fix alone.
