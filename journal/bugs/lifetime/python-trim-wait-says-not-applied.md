# Python's waiting trim said `not_applied` after deleting

**Found by:** a model testing the clients.

**How it showed:** The engine died during `trim(forget=True, wait=True)`. The error denied any effect, and the records were gone.

**Cause:** Each poll was a new request, and doubt belongs to a request.

**Fix:** The trim and its polls are one request, as those of `erase` are. So the session's own count of attempts decides, and the method handles no errors.

**Cost:** None.

**Test:** `test_a_wait_that_fails_does_not_deny_its_trim` in tests/sdk/test_late_calls.py, for every client.
