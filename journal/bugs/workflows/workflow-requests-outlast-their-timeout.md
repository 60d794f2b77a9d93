# A start or a cancel could outlast its timeout many times

**Found by:** a model fixing the clients' calls, by reading.

**How it showed:** Not seen on a cluster. Over HTTP and on the command line, each of the reads and appends of one start, signal or cancel had the
whole timeout.

**Cause:** The timeout was handed to each request, and nothing kept the call's deadline.

**Fix:** The call's `SessionLog` keeps the deadline, and gives each request what is left. A cancel whose `upto` is too early is now a `conflict`,
since the same request can never succeed.

**Cost:** A cancel of a workflow with a very long history may need a longer timeout.

**Test:** `SessionLog.ItsRequestsShareOneTimeoutWhateverTheirOwn` in tests/dispatcher/requests_test.cc.
