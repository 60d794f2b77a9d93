# A signal to itself halted a TypeScript workflow

**Found by:** A model acting as tester.

**How it showed:** The first run saw "sent, got", and every replay "got, sent".

**Cause:** The signal and its wait have one position, and the heap had no rule for ties.

**Fix:** The one that began first ends first, as in Python.

**Test:** The case of this name, and `tests/sdk/test_workflow_ends.py`.
