# A second `run` failed a long step

**Found by:** A model acting as tester.

**How it showed:** A charge with `attempts=1` took 70 s. After 60 s, a second process failed it and refunded.

**Cause:** A run without a dispatcher has no timeout, but its claim had one of a minute.

**Fix:** Such a run renews the timer every 15 s during the call. Code that blocks its event loop for a minute still looks dead.

**Test:** The case of this name, and `tests/sdk/test_workflow_python.py`.
