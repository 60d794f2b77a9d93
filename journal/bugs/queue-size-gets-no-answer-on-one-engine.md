# A queue's size gets no answer on one engine

**Open.**

**Found by:** A recorded fault run, in 8 of 12 repeats of its seed.

**How it shows:** After the faults, `GET /v1/queues` timed out on one engine, even for a new queue. Its takes, reads and lists worked, and so did the other engines. That engine had been paused, its wall clock had been set back by a day, and its clients' packets had been held up.

**Cause:** Not traced, and the harness isn't ruled out. Sizes are measured in one long-lived session under the engine's own password, which may be stuck.

**Test:** None yet. The recorder is no part of the project.
