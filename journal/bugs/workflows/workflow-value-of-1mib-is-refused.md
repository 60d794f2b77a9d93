# A workflow's value of 1 MiB was refused

**Found by:** A model testing limits.

**How it showed:** An input or a signal of exactly 1 MiB of JSON was refused as `too_large`, though the manual allowed it. A step with such a result and no `attempts` was called again and again.

**Cause:** The value is wrapped in an object with further fields, and a record's own limit was 1 MiB.

**Fix:** Every record may have 4 KiB more. Splitting a value over two records would have needed a new kind of record in every reader, and a signal would no longer be one append. A step whose result is still too large records a `TerminalError`, unless it has [`attempts` to use up](../records/unrecordable-outcome-ignores-attempts.md).

**Cost:** The limit is no longer round. Such a step's failure is final, where mended code could once record a smaller result. Earlier clients read the larger records, but can't write them. Reasoned.

**Test:** The case of this name, and "a value may have 1 MiB, and a step whose result is too large fails" in `tests/sdk/cases/workflow_starts.json`.
