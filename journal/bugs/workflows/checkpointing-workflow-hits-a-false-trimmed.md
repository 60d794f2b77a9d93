# A workflow that checkpoints was told `trimmed` for a new step

**Found by** a model testing records' lifetimes.

**How it showed.** After a checkpoint and a trim, a step's record was refused with `trimmed`. Every run failed there, and called the step's function again.

**Cause, fix, cost and test** are those of [new-id-refused-after-release](../lifetime/new-id-refused-after-release.md): the step's ID shared its 32-bit hash with one that the checkpoint had given up. The odds grew all the workflow's life,
because [those IDs were never dropped](../lifetime/regular-release-before-never-frees-ids.md).
