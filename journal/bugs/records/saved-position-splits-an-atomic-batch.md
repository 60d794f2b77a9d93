# A saved position lay inside an atomic batch

**Found by.** A model acting as a tester.

**How it showed.** A worker copied the log a whole batch at a time. A page ended inside a batch, and the worker died before it stored that. After its restart, the batch's first record never came again.

**Cause.** Both SDKs saved the page's end as soon as the caller asked for the next record.

**Fix.** While a batch is open, they save only the number before its first record, which may be on an earlier page.

**Test.** `test_a_position_never_lies_inside_a_batch` in tests/objects/test_locks_and_positions.py, and its twin in node_objects.js.
