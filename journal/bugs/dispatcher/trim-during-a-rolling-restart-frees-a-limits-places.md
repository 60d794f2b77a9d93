# A trim during a rolling restart freed a limit's places

**Found by:** A model acting as tester.

**How it showed:** Two engines were stopped and started in turn, with a trim in between. A limit of four then had eight calls at once.

**Cause:** A stopping dispatcher lists its open calls in the log, and nothing held that list. A dispatcher that started after the trim never learned of them.

**Fix:** The list is appended with a hold. A dispatcher that finds all listed calls over releases it. If a full disk refuses the hold, the list goes without.

**Test:** `HungCall.StaysListedThroughATrimAndItsListIsReleasedLater`, and the case of this name.
