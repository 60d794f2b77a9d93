# A race of a plain step in a `finally` block never ends

**Found by:** A model. It is open.

**How it showed:** A timer won its race with a notice whose service was down. The workflow went on retrying the notice, and didn't end.

**Why it is open:** The result [waits for every plain step](../../../docs/cancelling.md), since it may be a refund. With `cancellable`, the workflow ends.

**Tried:** In TypeScript, the function's end stopped a pending plain step that had failed once. The case passed. In the same script with a refund for the notice, and a bank that recovers after six calls, the refund was never made. Today it is.

**No fix exists:** Say that the workflow ends after N failed calls of the notice. A refund whose bank recovers after N + 1 has the same history up to there, but for a name, so that workflow ends too. The manual of 0.4.0 promises that its result waits for the refund.

**Test:** The case of this name, which is expected to fail.
