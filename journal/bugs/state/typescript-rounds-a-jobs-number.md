# TypeScript rounded Python's large numbers in jobs and states

**Found by.** A model acting as a tester.

**How it showed.** Account 1234567890123456789 was read as 1234567890123456800.

**Cause.** Only writing checked for them.

**Fix.** The answers for keys and queues give such numbers as `bigint`s, as workflows do. An error would have cost the job an attempt.

**Test.** tests/objects/node_objects.js.
