# A late attempt to change a quota undid a later change

**Found by.** The model that made [the rule for late calls](../../late-api-calls.md).

**How it showed.** An attempt through a client's `api` was held up, and then put an old limit back.

**Cause.** Only `if_version` protected it, and the caller had to give that. The tail can't date it, since a quota's change makes no record.

**Fix.** The engine tells a dated call the quotas' version as its `upto`, by the same refusal as for a call that replaces. So clients no longer take that refusal's number for a sequence number.

**Cost.** Two more questions to the leader for each change.

**Test.** The quotas' stories in tests/sdk/test_late_routes.py, which no longer give `if_version`.
