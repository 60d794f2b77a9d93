# A signal freed a stopped engine's place

**Found by:** a model acting as a tester, on real processes.

**How it showed:** An engine was restarted during a step under a limit of one, and that workflow then got a signal. Further calls began while the step still ran.

**Cause:** The signal brought a second run, which had no place and suspended. That was taken for the end of [the run that the engine had left](stopped-engines-calls-leave-their-limit.md).

**Fix:** A workflow isn't called while it has such a run, nor is a limited one while the list of those runs is being read. The watch now reads the history forwards, since a signal may follow the suspension before the next look.

**Cost:** If the run dies together with the stopped engine, its workflow waits until the call would have timed out, even if the limit has spare places. Before, it waited only if the limit was full.

**Test:** The `Orphaned` stories in tests/dispatcher/limits_test.cc.
