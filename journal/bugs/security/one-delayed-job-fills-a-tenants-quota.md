# One delayed job keeps all later jobs from being trimmed (open)

**Found by.** A model acting as a tester.

**How it showed.** A queue had one reminder for next week. After 174 other jobs had been done, its tenant was full.

**Cause.** A hold has one floor, so nothing past the oldest open job is released.

**Tried, and taken back.** e70bb45a copied each job that wasn't due for ten minutes to a second held tag, the shelf, with a label that kept its ID taken. The case passed. But within minutes, a tester and a reader found that:
- [a dead letter that was put back got lost](../state/put-back-of-a-shelved-job-is-lost.md), in 10 of 52 queues whose engine was killed;
- an erasure of the items [missed the copy](../erasures/erased-far-off-job-is-delivered.md), or [raced with it](../erasures/erasure-misses-a-job-that-is-being-shelved.md);
- one far-off job filled the shelf as it had the items, and a tenant that was already full couldn't shelve;
- every delayed `put` needed a second shard, and programs that delete a queue would have left the shelf held.

A full quota is the lesser bug. Moving the job to the end of the items [was tried too](one-retried-job-fills-a-tenants-quota.md), and doubled it.

**Tried with the existing calls.** A held further tag keeps a single record without a copy. So a script put the reminder with one, released the items past it, and trimmed.
The job stayed readable by that tag, and an erasure of the items reached it. But:
- a producer's repeat failed as `trimmed`, where it must be a duplicate;
- releasing the queue and its items, as the manual says, left the further tag held for good, with the job;
- the tag must be named at the `put`, so this can't help a job that is retried.

**Not tried.** A hold that keeps single records below its own floor. Reads, passes, the window of IDs, purges, repairs and backups all take a tag's kept records to be one range, and a mistake in any of them would lose a job.

**Test.** The case of this name in tests/cases, which is expected to fail.
