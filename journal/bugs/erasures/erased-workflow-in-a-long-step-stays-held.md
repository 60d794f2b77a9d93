# An erased workflow that has only made steps since its checkpoint stays held

**Found by.** The model that fixed [erased-workflow-that-never-waited-stays-held](erased-workflow-that-never-waited-stays-held.md), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and its run is still in a step when the last function is removed. It is then trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** The census can only ask for IDs that it can guess, and the history has neither a suspension nor a recorded failure. A checkpoint's ID has its round, which has no bound.

**Fix.** The tag's hold remembers that it was started, and the shard tells the census so. [Whose hold it is](../../whose-hold.md) has the design.

**Test.** The case of this name, which failed before.
