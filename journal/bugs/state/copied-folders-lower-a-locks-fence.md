# Copied folders lowered a lock's fence

**Found by:** A model.

**How it showed:** A frozen holder had the fence 62. After older copies of all folders were put back, the next holder got 2.

**Cause:** Copies leave no sign of a restore, so the fences got no offset.

**Fix:** [Every election by all raises the offset](../../object-terms.md). So fences also jump after a plain restart of all sequencers.

**Test:** `tests/objects/test_restores.py`.
