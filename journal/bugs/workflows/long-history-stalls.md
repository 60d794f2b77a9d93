# A history whose replay outlasts the timeout stalls

**Found by:** A model acting as tester.

**How it showed:** With 400 results of 1 MB and a timeout of 2 s, only 120 steps were made in 120 s, by 44 runs.

**Cause:** A run worked for an eighth of the timeout, however long it had replayed. Each timeout added a twin that replayed the same, and slowed it further.

**Fix:** A run that finds itself alive past its timeout works for as long as it has replayed, within Lambda's own limit. Meanwhile its handler answers further calls for that workflow with 502. It retries no step past the timeout, so each call still begins just after its own claim, on which the undos rely. The 400 steps then took 103 s and 18 runs, against 74 s with a timeout of 60 s (each measured once, on a busy machine).

**Cost:** Such calls are still recorded as failures, and twins in other processes aren't kept out. Code that hangs outside a step keeps its workflow from that process for 16 timeouts. On a platform that ends a call at its timeout, only checkpoints help.

**Test:** The case of this name, which depends on speed, and a test with a stepped clock in `tests/sdk/test_handlers.py` and `node_handlers.js`.
