# A late removal undid a later schedule, function or limit

**Found by.** A model acting as a tester.

**How it showed.** Each removal succeeded through another engine, and its target was set anew. After a trim and the window of IDs, the first attempts removed all three.

**Cause.** Only the request ID guarded them, and the next change released its record.

**Fix.** They replace, under [the rule for late attempts](../../late-api-calls.md).

**Test.** `tests/sdk/test_late_routes.py`.
