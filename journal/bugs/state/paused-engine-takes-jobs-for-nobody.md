# An engine that woke leased jobs to a closed connection

**Found by.** A model acting as a tester.

**How it showed.** With `attempts=1`, ten jobs became dead letters that nobody had seen.

**Cause.** A hang-up ended only a call with a `wait`.

**Fix.** It ends every call that leases, under [the rule for late attempts](../../late-api-calls.md). Nor is one served whose timeout has passed since its arrival.

**Cost.** An HTTP caller that closes its sending side before the answer gets no job or lock.

**Test.** The case of this name in tests/cases.
