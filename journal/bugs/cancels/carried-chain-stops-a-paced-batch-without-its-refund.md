# A carried chain stopped a paced batch without its refund

**Found by:** A model acting as tester. No release had this.

**How it showed:** A shipment booked 150 parcels, each beside a sleep, with checkpoints. After a cancel it stopped at about the 103rd, and never got to the wait whose handler refunds.

**Cause:** A fix for [endless loops](cancel-never-reaches-a-polling-loop.md) (0b163288) counted the steps since the cancel over all rounds.

**Fix:** That fix was taken out.

**Cost:** Those loops are endless again.

**Test:** The case of this name. It later showed [a second bug](cancel-cuts-a-sleep-short-beside-an-unclaimed-step.md).
