# Signals with the ID `null` counted once

**Found by:** A model acting as tester.

**How it showed:** Two deposits were sent with the ID of a missing header. Both calls returned true, and one counted.

**Cause:** TypeScript drew an ID only for `undefined`, so both were `signal/null`.

**Fix:** `null` is no ID, as `None` is in Python, and nor is an empty string in either SDK. Objects and NaN, which collided in the same way, are refused. Numbers worked, and still do.

**Test:** The case of this name, and `tests/sdk/node_workflows.js`.
