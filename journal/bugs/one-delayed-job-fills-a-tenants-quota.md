# One delayed job kept all later jobs from being trimmed

**Found by.** A model acting as a tester.

**How it showed.** A queue had one reminder for next week. After 174 other jobs had been done, its tenant was full.

**Cause.** A hold has one floor, so nothing past the oldest open job was released.

**Fix.** From cluster version 2 on, a delayed job that isn't due for ten minutes is copied to the queue's shelf, `NAME/$later`, and then needs its item no longer. It keeps its number, so receipts, dead letters and the order are as before. A label on the shelf keeps its ID taken, and a `put` with a delay looks there first. The shelf's floor is in the queue's value, so no engine can enter a copy that another has given up.

These were dropped on paper:
- Moving the job to the end of the items. That must be done again and again, gives the job a new number, and lets a trim free its ID.
- Giving each delayed `put` a further tag for its range of delays. A repeat would then fail as `trimmed` while the job waits.

**Limits.** A job that was put without a delay and is retried after a long one still keeps later jobs, and so does the backlog behind a full lane. Once a shelved job's item and the window of IDs have passed, a `put` with its ID and no delay is a new job.

**Cost.** A `put` with a delay takes one more read, on another shard. A shelved job takes two reads and two appends once, and 28 more bytes in each value.

**Test.** The stories `Delays`, and `test_a_far_off_job_keeps_its_id_and_no_finished_jobs` in tests/objects/test_queues.py.
