# A timeout that was taken back timed a later wait out

**Found by:** A model acting as tester.

**How it showed:** The replay took an order, and its wait of an hour for the payment ended at once. No release had this.

**Cause:** That wait had the number of a void poll, and read its verdict.

**Fix:** Waits skip such numbers.

**Test:** The case of this name.
