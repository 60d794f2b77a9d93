# One call of `api` without an ID made two records

**Found by.** A model acting as a tester.

**How it showed.** Its connection broke before the answer came, and the client repeated it.

**Cause.** The engine drew a new ID for each attempt.

**Fix.** All three clients give every call but a GET an ID and a date, under [the rule for late attempts](../../late-api-calls.md).

**Test.** `tests/sdk/test_late_routes.py`.
