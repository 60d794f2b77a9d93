# Erasing a busy queue's jobs killed the engine

**Found by.** A model acting as a tester.

**How it showed.** With over 1,024 delayed jobs that were due, the engine died after 5 to 53 erasures of `NAME/$items`.

**Cause.** The erasure fell between a round's read of the due items and its read of the lane's newest. The rest is [the same bug](one-tenants-queue-record-crashes-every-engine.md).

**Fix.** The same.

**Cost.** None.

**Test.** The same.
