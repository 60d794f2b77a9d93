# A busy key rounded decimals otherwise than an idle one

**Found by.** A model acting as a tester.

**How it showed.** About 1,300 of 1,600 fees of 0.025 became 0.02, and the rest 0.03.

**Cause.** Python ran other callers' operations in a new thread, which had no context variables.

**Fix.** That thread gets a copy of the caller's context. Thread-local variables can't be copied, and the thread is needed to get past a reducer that blocks, so the manual names them.

**Test.** `test_others_operations_run_in_the_callers_context` in tests/objects/test_state.py.
