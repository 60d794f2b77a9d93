# `put_many` refused a call that had one job twice

**Found by.** A model acting as a tester.

**How it showed.** It failed with `invalid`, named no job, and put nothing.

**Cause.** The jobs went into one batch, which can't have an ID twice.

**Fix.** Such a call puts each job by itself, as one with a known ID does.

**Cost.** None.

**Test.** `test_a_job_that_comes_twice_is_put_once` in `tests/objects/test_many_jobs.py`.
