# A TypeScript client could throw a `RangeError` from a `take` or an `acquire` that waits

**Found by.** A model's benchmark of queues, at its first run.

**Cause.** A call without a fresh date first sends a question for one. That question was given the call's wait, at a place past its own end. The next message overwrote those bytes, unless the buffer ended there. From a socket's callback, the error ended the process.

**Fix.** The question has no wait.

**Test.** "calls that wait may be a client's first", in tests/objects/node_objects.js.
