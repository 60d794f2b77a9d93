# A hole cost later records if the peer died

**Found by:** a model that read the code.

**How it showed:** A replica lost a segment with its table's copy. Its peer lost its disk during the refill, and the later records were gone, though the first replica had had them whole.

**Cause:** The replica freed all that followed the hole as soon as one peer had read that back.

**Fix:** It keeps [a remnant](../../outlines-and-remnants.md) until the refill has passed it.

**Test:** `LostFiles.WhatFollowsAHoleOutlastsPeersThatAreLostDuringTheRefill`.
