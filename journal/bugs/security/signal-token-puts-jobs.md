# A token for signals put jobs

**Found by:** A model acting as a tester.

**How it showed:** Its append to `NAME/$items` with the ID `signal/a` reached a consumer as a job. Its signals also made a new lock, and a key with over 10,000 of them, fail as `invalid`.

**Cause:** A signal may precede its workflow's start, so the right covered every tag of the prefix. A queue takes any record for a job, and the other objects took signals for another use of their tag.

**Fix:** The right doesn't cover a tag that ends with `/$items`. The queue couldn't pass over such records instead, since a real job may have an ID that begins with `signal/`. The other objects pass over any number of signals.

A signal still becomes its tag's last record. So it breaks a writer's `if_last`, and by reading, a steady flood of them can keep a key's writers from winning. Only the shard could refuse that, and it doesn't know which tags are objects.

**Test:** `tests/objects/test_forgeries.py`.
