# A workflow with closed signals that signalled itself was retried for good

**Found by:** Random programs that closed their signals.

**Cause:** Only an append to another workflow expected `ended`. A signal to oneself goes out with the history's condition.

**Fix:** That append expects it too, and the signal gives false. The other records of its batch are appended again.

**Test:** The two with `own_signal` in tests/sdk/test_closed_signals.py.
