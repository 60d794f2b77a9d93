# One tenant's reads with a mark locked the others out

**Found by:** a model testing tenants and limits.

**How it showed:** With 4,096 files, one tenant's 3,000 blocking HTTP reads with a `mark` left all other tenants refused, over HTTP and on the binary
port.

**Cause:** Such a call has a session of its own, and so three files, but counted as one. The files ended before the tenant's share did.

**Fix:** It counts as three calls and three connections.

**Cost:** A tenant can have a third as many calls with a mark as without. Each request's parameters are parsed once more.

**Test:** `test_one_tokens_reads_with_a_mark_leave_room` in tests/http/test_crowds.py.
