# A signal handler's exception garbled an append

**Found by.** a model testing the clients.

**How it showed.** A handler raised `TimeoutError`, as a deadline by `SIGALRM` does, while a 1 MiB append was partly sent. In one run 9 of 12 appends stored other data than they were given, and 3 of those were acknowledged.

**Cause.** Python runs a handler between any two lines. It raised after `send` and before the queue was advanced. The SDK took every `OSError` for the socket's own, swallowed it, and sent the same bytes again in the middle of the record. `AsyncClient` also went on using its connection after any other exception, since the loop only logs those.

**Fix.** Wherever the SDK catches an exception, it first looks at the traceback. One that has passed through code which the SDK didn't call is a handler's, and is raised on. After any exception, both clients drop the session and its connections. `AsyncClient` fails its pending calls as `unavailable`, with the outcome `unknown` for those that change the log. It finds them in a set that an operation leaves only after its caller has been answered.

**Cost.** One more coroutine frame and a set's entry for each call (reasoned). An exception that strikes before a callback of the SDK has begun [loses that callback](one-signal-hangs-an-async-client-for-good.md), and garbles nothing.

**Tried in vain.** Telling the two apart by `errno`: a handler may raise `TimeoutError(errno.ETIMEDOUT, ...)`, and a `ValueError` has none.

**Test.** `tests/sdk/test_interruptions.py` raises at each line that an append passes, in both clients.
