# An erased workflow that has only made steps since its checkpoint stays held (open)

**Found by.** The model that fixed [erased-workflow-that-never-waited-stays-held](erased-workflow-that-never-waited-stays-held.md), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and its run is still in a step when the last function is removed. It is then trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** The census can only ask for IDs that it can guess, and the history has neither a suspension nor a recorded failure. A checkpoint's ID has its round, which has no bound.

**Not fixed.** A cure needs a mark on the tombstone, which changes the formats. On paper, a note for each workflow as the dispatchers retire would miss a run that makes its checkpoint afterwards. No data is lost or shown, and `metalog release` ends it.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
