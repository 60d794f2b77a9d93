# An erased workflow that hasn't waited since its checkpoint stays held (open)

**Found by.** The model that fixed [erased-workflow-with-many-signals-stays-held](erased-workflow-with-many-signals-stays-held.md), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and then only fails. While no engine has a function, it is trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** Erasing takes the request IDs, so the census can only ask for IDs that it can guess. The start is trimmed, there is no suspension, and a failure's ID is random.

**Not fixed.** A checkpoint's ID has its round, which has no bound. A cure needs evidence that outlasts an erasure, which is a change of the stored format. No data is lost or shown, and `metalog release` ends it.

**Cost.** None, since no code was changed for it.

**Test.** The case of this name, which is expected to fail.
