# A lost workflow kept only one of two limits

**Found by:** A model acting as tester, and one that read the code.

**How it showed:** A workflow dropped a slow booking, and booked with another carrier. After its engine had stopped, that carrier got a second call at a limit of one.

**Cause:** A dispatcher took a workflow's second listed call for a repeat of the first.

**Fix:** It knows a repeat by the workflow and the limit.

**Test:** `HungCall.IsFoundBesideADroppedCallUnderAnotherLimit`, and the case of this name.
