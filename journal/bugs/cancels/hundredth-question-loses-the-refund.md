# A loop that was told of its cancel lost the refund

**Found by:** A model acting as tester. No release had this.

**How it showed:** A shipment charged with an undo, packed 150 parcels, and returned if it found itself cancelled. After a cancel it completed with the charge kept. Before, its next wait had raised `Cancelled`.

**Cause:** [A fix for endless loops](cancel-never-reaches-a-polling-loop.md) made `cancelled` true wherever the function then ended at once. It took that to be harmless, and overlooked the steps that were skipped.

**Fix:** That fix was taken out. Leaving out only the workflows with undos wouldn't do, since a handler around the later wait may refund too.

**Cost:** Those loops are endless again.

**Test:** The case of this name.
