# One restart froze an engine's API

**Found by:** a model acting as a tester.

**How it showed:** With an input of 700 KB and 5,000 steps, `/healthz` hung for 18 s, and another tenant lost its lock.

**Cause:** Each step's key took two walks through the whole input, on the thread that serves the API.

**Fix:** The input and each record are parsed once, and the records are counted before any key is made.

**Test:** The case of this name in tests/cases.
