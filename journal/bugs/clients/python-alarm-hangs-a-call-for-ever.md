# A signal handler's exception was swallowed, and could hang a call

**Found by.** a model testing the clients.

**How it showed.** About a quarter of the `TimeoutError`s that an alarm's handler raised never reached the caller. Within 135 alarms, one left `tail()` running for good.

**Cause.** The SDK took the exception for a broken connection, and went on with a session that had been interrupted anywhere. An operation that had left its connection's table and had no result yet was then in no place where a deadline would find it.

**Fix.** That of [the garbled append](../workflows/python-signal-corrupts-data.md).

**Cost.** See there.

**Test.** `tests/sdk/test_interruptions.py`.

**A second cause.** The case later lost one to six of 1,000 exceptions, in four runs of four. The drivers were in a `WeakSet`, which runs Python code when one is freed, and Python ignores an exception there.
The set now has a callback in C, and the case passed in five runs of five. The workflows' weak dictionary and finalizers have the same shape, but run far more rarely (reasoned).
