# A dropped asyncio branch made a charge

**Found by:** A model acting as tester.

**How it showed:** An order was withdrawn while a plain step printed its label. The branch's other half passed a cancellable wait, and made a cancellable charge.

**Cause:** A task's cancel was put off whole while any task under it had a plain step, so the others were never told.

**Fix:** [The tasks under it are held](../../held-tasks.md) until the cancel is given.

**Test:** The case of this name, and `Drops` in `tests/sdk/test_workflow_drops.py`.
