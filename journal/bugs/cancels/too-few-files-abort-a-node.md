# A node with too few files aborted without naming the cause

**Found by:** a model following up leads.

**How it showed:** With a limit of 11 to 18 open files, a node failed a `CHECK` at its start.

**Cause:** Creating a loop's poller and mailbox was taken to succeed.

**Fix:** A node checks its limit first, against 24 and 8 for each loop, and fails with a message.

**Cost:** None.

**Test:** `test_a_node_that_may_open_too_few_files_says_so` in tests/http/test_monitoring.py.
