# A blocking context in threads never ended

**Found by:** A model acting as tester.

**How it showed:** With four steps in a thread pool, half of the workflows kept failing after their charges.

**Cause:** One thread's step passed for another's inner step.

**Fix:** A helper thread's operation is refused while another helper is in one, with the advice to use asyncio.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
