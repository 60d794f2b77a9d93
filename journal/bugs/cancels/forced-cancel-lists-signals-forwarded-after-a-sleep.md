# A forced cancel listed signals that were passed on after a sleep

**Found by:** A model acting as tester.

**How it showed:** An account took each payment, slept for 10 ms, and sent it on. A forced cancel listed all twenty as untaken.

**Cause:** The sleep had recorded the counts of waits, so the signal had no record that [said what had been taken](forced-cancel-lists-a-forwarded-signal.md).

**Fix:** Every signal reports what is still unreported, whether or not it has counts.

**Test:** The case of this name.
