# One helper thread stopped a workflow

**Found by:** A model acting as tester.

**How it showed:** Steps that a thread made in turn were refused, and so was `context.cancelled` under `asyncio.to_thread`. No release had this.

**Cause:** Every second thread was refused, and `cancelled` asked for the current task.

**Fix:** Only operations that overlap are refused, and `cancelled` needs no task.

**Test:** The case of this name.
