# Abandoning one claim freed another

**Found by:** A model acting as tester.

**How it showed:** An operator abandoned a mail's claim. A later rename of the charge beside it then charged twice. No release had this.

**Cause:** The record covered all claims, also of steps that nobody was asked to check.

**Fix:** It names its steps. A halt at 32 or more still covers all, and a step whose shared claim is abandoned then claims anew.

**Test:** The case of this name.
