# A busy client fails calls beside a healthy engine (open)

**Found by.** A model acting as a tester.

**How it showed.** A TypeScript client made 4,000 appends a second, and its first engine was cut off from storage. Hundreds of 80,000 timed out.

**Cause.** The healthy engine refuses some repeats for memory, so the client went back to the cut-off one. Calls that wait there hold places in the client's one window.

**Fix.** In part. The client now [stays with an engine that has lately served](burst-past-a-quota-fails-calls-for-good.md). In alternate runs on a busy machine, 27 and 12 calls failed with that, and 165 and 169 without. A window for each engine hasn't been tried.

**Test.** The case of this name in tests/cases, which is expected to fail.
