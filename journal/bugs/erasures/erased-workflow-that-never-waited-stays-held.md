# An erased workflow that had only failed since its checkpoint stayed held

**Found by.** The model that fixed [erased-workflow-with-many-signals-stays-held](erased-workflow-with-many-signals-stays-held.md), as the limit of its fix.

**How it shows.** A workflow makes a checkpoint, and then only fails. While no engine has a function, it is trimmed and erased. Its tombstones stay held, and with them its tag.

**Cause.** Erasing takes the request IDs, so the census can only ask for IDs that it can guess. The start is trimmed, there is no suspension, and a failure's ID was random.

**Fix.** A failure's ID now has the number of the record before it, as a suspension's does, and the census tries both. If that record can't be read, or another failure has taken the ID, it is random as before.
A workflow with [neither note](erased-workflow-in-a-long-step-stays-held.md) still leaves no evidence.

**Cost.** One read for each failure that is recorded. Five reads instead of three for each record of an erased and held tag that is no workflow, in a census. Both reasoned.

**Test.** The case of this name, and `Dispatched.AnErasedWorkflowIsKnownByAFailureAlone`.
