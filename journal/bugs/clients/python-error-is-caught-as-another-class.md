# A recorded error was caught as another class

**Found by:** A model acting as tester.

**How it showed:** `except Bank.Refused` caught a `Carrier.Refused`. And a new process got a bare `TerminalError` for a class that only the step had imported. Both skipped a refund.

**Cause:** Only `__name__` was recorded, and a class that wasn't loaded was passed over in silence.

**Fix:** The record has the qualified name, and a match of that is preferred. An error whose class is missing gets it when that is defined, which must precede any test for it. Importing the recorded module was rejected, since whoever may append could then run any installed module.

**Left:** A class with slots can't be given to an error that exists, so import such a class at the top.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
