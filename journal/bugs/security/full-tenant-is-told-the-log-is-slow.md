# A full tenant was told that the log was slow

**Found by:** A model acting as a tester.

**How it showed:** Its `apply`, `acquire` and `take` got `unavailable`, with no word of the quota.

**Cause:** The objects' session kept repeating the refused append, and the call's own deadline had a fixed text.

**Fix:** If that session is being refused when a call times out, the call gets that refusal's code and message. Its outcome stays. This covers the rate too, which handing `disk_full` back at once would not.

**Test:** `tests/http/test_every_route.py`, and `tests/sdk/test_quotas.py`.
