# The SDKs' `start` said `not_applied` after the workflow had run

**Found by:** A model that tested leads about wrong bills, which it had from reading the code.

**How it showed:** The answer to a start was lost, the shipment ran and was trimmed, and the engine went out of reach. `start` raised `unavailable` with
`not_applied`.

**Cause:** After a refusal whose outcome was unknown, the next read's error was raised with its own outcome.

**Fix:** Whatever the call raises keeps the doubt of its earlier refusals.

**Cost:** None. Reasoned.

**Test:** `test_a_start_keeps_the_doubt_of_its_append` in `tests/sdk/test_workflows.py`, and its twin in `node_workflows.js`.
