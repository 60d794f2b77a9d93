# An idle worker never gets its cancel

**Found by:** A model acting as tester. It is open.

**How it showed:** Another branch polled with plain steps until the worker had ended, which it never did.

**Why it is open:** Cancelling a task at `Queue.get` at once was tried, and the case passed. But a handler that takes a terminal from a pool before its refund waits in the same way, and [lost that refund](dropped-branchs-refund-behind-a-pool-is-lost.md). Mark the polls as cancellable.

**Test:** The case of this name, which is expected to fail.
