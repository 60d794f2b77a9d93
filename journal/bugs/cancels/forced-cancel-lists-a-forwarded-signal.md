# A forced cancel listed a signal that had been passed on

**Found by:** A model acting as tester.

**How it showed:** About 7 of 10 busy accounts listed a payment as untaken that they had sent on with `context.signal`.

**Cause:** That signal went out together with the record which said what had been taken, so [a forced end](forced-cancel-lists-a-booked-signal.md) couldn't stop it. Beside another operation it had no such record at all.

**Fix:** Such a signal always has that record, and waits for it, as a call waits for its claim.

**Cost:** One more round trip for the first signal that a workflow sends after it has taken one.

**Test:** The case of this name, and the tests with `check_passes_no_listed_signal_on` in `tests/sdk/test_workflow_ends.py`.
