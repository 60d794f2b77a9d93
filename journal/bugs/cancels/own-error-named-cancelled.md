# A user's error class named `Cancelled` was taken for the SDK's

**Found by:** A model testing workflows on real processes.

**How it showed:** A step's own `Cancelled` wasn't caught by its class, and the shipment failed while charged. A real cancel was caught as the user's class, and
the shipment was booked again and never refunded.

**Cause:** Classes were recorded and matched by their bare names.

**Fix:** A user's class with one of the SDK's three names is recorded with `~` before it. The SDK's names stay, since earlier SDKs and the server write them.
Older records of steps are still matched by the bare name. A workflow whose handler has already taken a real cancel for its own error is [replayed that
way](../dispatcher/rolling-deploy-of-a-patch.md).

Two of a user's own classes with one name still catch each other's errors in TypeScript, which has no module to record.

**Cost:** A run that ends in a mismatch after a timeout or a cancel replays once more. Reasoned.

**Test:** `tests/sdk/test_workflow_cancels.py`, `test_users_classes_are_told_from_the_sdks`.
