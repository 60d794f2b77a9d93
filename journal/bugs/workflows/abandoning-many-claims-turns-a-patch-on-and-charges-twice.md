# Abandoning many claims turned a patch on

**Found by:** A model acting as tester.

**How it showed:** An operator abandoned 40 mails, and the charge beside them was made again under a patch. No release had this.

**Cause:** A halt at 32 steps or more abandons all claims, and no abandoned claim kept a patch off.

**Fix:** Only claims that were abandoned by name stop doing so.

**Test:** The case of this name.
