# A dropped step that slept blocked every undo

**Found by:** A model acting as tester.

**How it showed:** In TypeScript, each run said that the step's call was still running.

**Cause:** A suspension settled no promise, so the function never returned.

**Fix:** It rejects the operations that steps' functions have begun.

**Test:** The case of this name.
