# A second start after the retention failed an order

**Found by:** A model acting as tester.

**How it showed:** Each order started its customer's welcome workflow, and failed once that had ended and been trimmed. No release had this.

**Cause:** `context.start` raised an error if a trim had made it [unknown whether the ID had run](start-after-a-trimmed-record-does-nothing.md). A retention brings every ended workflow there.

**Fix:** It returns false again, and logs a warning. A caller outside still gets the error, which undoes nothing.

**Test:** The case of this name.
