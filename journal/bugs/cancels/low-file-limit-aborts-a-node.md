# A low limit on open files aborted a node without a reason

**Found by.** a model that tried limits from 8 to 48.

**How it showed.** With 11 to 18 files, a storage node ended in a failed `CHECK` on `bell_` or `epoll_`.

**Cause.** The descriptors that a process makes at its start were asserted, though they can run out.

**Fix.** The process says what failed, advises raising the limit, and exits with 1.

**Cost.** None.

**Test.** `tests/operations/test_file_limit.py`.
