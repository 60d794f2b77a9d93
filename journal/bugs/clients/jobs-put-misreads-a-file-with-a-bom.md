# `jobs put` gave a false reason for a file with a byte order mark

**Found by.** A model acting as a tester.

**How it showed.** It said that the job must be an object with the member `body`.

**Cause.** The command's check dropped the mark, but the line was pasted into the request with it.

**Fix.** It is dropped from each line of jobs or receipts.

Two leads of the same trial were mended with it. A size below 1 MiB needs its unit, since `retention.size = 500` kept 500 bytes. And an acknowledgement is refused if the queue's items have no record of that number and have lost none there. A receipt that names its queue would catch the rest, but engines of 0.6.0 would refuse it during an upgrade.

**Cost.** A configuration with such a size must be changed before the upgrade. Acknowledging a job that is no longer open makes one more read.

**Test.** `test_the_command_line` and `test_another_queues_receipts_are_refused` in `tests/objects/test_many_jobs.py`, and `Quantity.IsExactOrRefused`.
