# A token for signals put jobs

**Found by:** A model acting as a tester.

**How it showed:** Its append to `NAME/$items` with the ID `signal/a` reached a consumer as a job. Its signals also made a new lock, and a key with over 10,000 of them, fail as `invalid`.

**Cause:** A signal may precede its workflow's start, so the right covered every tag of the prefix. A queue takes any record for a job, and the other objects took signals for another use of their tag.

**Fix:** The right doesn't cover a tag that ends with `/$items`. The queue couldn't pass over such records instead, since a real job may have an ID that begins with `signal/`. The other objects pass over any number of signals.

**Test:** `tests/objects/test_forgeries.py`.
