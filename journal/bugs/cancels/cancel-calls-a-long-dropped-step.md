# A cancel called a step that had long been dropped

**Found by:** A model acting as tester.

**How it showed:** A charge failed and was dropped. Three timeouts later, a cancel charged the customer and undid that.

**Cause:** The time for which an open claim may be under way was counted from the cancel.

**Fix:** Only the shared eighth claim uses the cancel's time.

**Test:** The case of this name.
