# A race of a plain step in a `finally` block never ends

**Found by:** A model. It is open.

**How it showed:** A timer won its race with a notice whose service was down. The workflow went on retrying the notice, and didn't end.

**Why it is open:** The result [waits for every plain step](../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Test:** The case of this name, which is expected to fail.
